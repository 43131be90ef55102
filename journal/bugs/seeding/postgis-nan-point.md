# A PostGIS point with NaN coordinates became POINT EMPTY

Found by an independent tester (a model). `ST_MakePoint('NaN', 'NaN')` was an empty point on replicas, after a write and after a seed.

**Cause.** PostGIS sends and prints an empty point as one with NaN coordinates, and reads both as empty. Only their stored forms differ, and the WAL decoder does not support PostGIS.

| Option | Verdict |
|---|---|
| Copy or refuse the table at each such value | It does the same for each real `POINT EMPTY`, which is ordinary. |
| Read the row from the primary | It fails while the row is uncommitted or locked, and after its next change. |
| Read the row's WAL record | Chosen. pgoutput gives its position, and the slot retains it. |

**Fix.** For a row with such a value, at any depth, the relay reads the record with `pg_read_binary_file`, and searches its tuples for the two stored forms. NaN coordinates make replicas refuse the table.
If the record is unreadable, or the value can be compressed, they copy it. A copy that meets such a value asks the primary which point it is, and refuses the table for NaN.
An added column's old value with NaN causes a copy too, and a definition with such a constant is refused.

**Test.** `TestPostGISPointsAreExactOrRefused`, which needs PostGIS. It also checks that empty points cause no copy.

**Cost.** One query on the primary for each 64 KiB of WAL with an empty point, and a second read of such a table in a copy. Neither was timed.
Each write of an empty point has its table copied if the role may not read files, or if the point is inside a collection or container in a row above 1,000 bytes.
`verify` cannot see a point that an earlier release has changed; `resync` refuses its table.
