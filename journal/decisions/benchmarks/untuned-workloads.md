# Workloads that the code was not tuned to

## Method
The benchmark has one schema, and its large transaction is an update that is slow on the primary. I ran about 45 other statements and `pgbench` scripts against one replica of
`slipstream cluster`, on an idle machine of 32 cores with PostgreSQL 18. Tables had 2M rows. The figure is the time from the commit to the answer of a `min_lsn` read, and includes 0.05 s for starting `psql`.

Most were under 0.2 s: text and composite keys, upserts, key changes, rows that move among 300 partitions, row-by-row loops with 200,000 subtransactions, queues and TPC-B.

## The gaps
Seconds, one run each unless two are given.

| Transaction | On the primary | Before | After |
|---|---|---|---|
| `CREATE TABLE` with three indexes, and its load | 18 to 23 | Over 20 | 3.1 |
| `TRUNCATE`, and a load | 4 to 5 | 4.6; 5.4 | 2.3 |
| `CREATE TABLE`, its load, and `CREATE INDEX` | 6 to 8 | 2.6; 3.1 | 1.7 |
| `ADD COLUMN`, and an update of every row | 7 to 8 | 5.7 | 4.3 |
| An update of every row of a keyless table | 3 | 5.1; 4.4 | 0.6 |
| A delete of a third of a keyless table | 0.5 to 0.8 | 0.9; 0.9 | 0.4 |
| A delete of every row, by a random text key | 1.2 to 1.6 | 2.5; 2.5 | 1.8 |

With segments as the default, the last three rows took 1.1, 0.5 and 0.7 s, and the `TRUNCATE` 2.5 s. An update of every row and then of every tenth took 1.6 s, against 0.06 s without segments.

Three changes made the difference. They were timed together, but apply to different rows:

- **Merging overlaps writing** in a transaction that changes the catalog. Only this one applies to `ADD COLUMN`.
- **Indexes are built after a load**, if the transaction holds the table's exclusive lock. That and the overlap are the first three rows.
- **A stream that outpaces its workers starts again on up to 16.** That is the last three rows. The check is made once, at 300,000 changes, so a restart wastes at most 200,000.
  Sixteen for every stream would make each of them decode every chunk, and give small streams a commit of 16 parts.

## Left
| Case | Lag, s | Why |
|---|---|---|
| The first four rows above | Grows with the rows | One session holds the table's lock, so no other can help. |
| 300 partitions created in one transaction | 3.9 | About 13 ms each, in about 80 statements of which none dominates. The primary took 1.5 s. |
| Transactions of 2,000 updates at 880,000 rows/s, for 6 s | 3.1 | Above the store's throughput. |
| Four values of 96 MB | 3.2 | Not profiled. |
| A load with six indexes, one of them GIN (30 s on the primary) | 5.0; 0.25 | Not explained. `gin_pending_list_limit` of 64 kB gave 2.3 and 64 MB gave 0.1, one run each, so it stays as it is. |

Not built:

- **Committing the schema change first, and its rows on several sessions.** A crash between the two would need a recovery that rolls forward from the relay, with no readable state meanwhile.
- **Applying `TRUNCATE` as speculative deletes.** It would overlap the primary's load, but doubles the table, and costs a huge table's whole size even if few rows follow.
- **Copying the table instead.** Other tables would stay fresh, but every replica would read the primary, and the table would be unreadable for longer.

## A bug found on the way
I wanted lz4 in the store for large values. Whether an index entry fits depends on its compression, and the store did not use the primary's method. An entry that fitted only with lz4
[made the replica seed again](../definitions/oversized-index-entries.md).

## A bug of my own
The first version left the indexes invalid until their `REINDEX`, which then sets `indcheckxmin` if the table has a recent heap-only update. The planner ignored the key's index while an older stream
was open, and an update of 3,000 rows took 37 s. The [promise check](../testing/faults-under-load.md) found it by review. The indexes are now marked valid just before they are rebuilt.
