# A solid and a regrouped jsonpath were sent like other values

**Problem.** A send function can map two stored values to the same bytes, and the store then answers for the other one.

| Value | Wrong answer | Paths |
|---|---|---|
| `'BOX3D(0 0 0,2 2 2)'::box3d::geometry`, a solid | `ST_3DIntersects` with an inner point was false | Seeds, copies, added defaults, pgoutput. The WAL decoder refused the row, but the next `resync` stored the surface. |
| `($.a * $.b).abs() + 1` | -5 for 7 | pgoutput |

A comparison of stored bytes for 106 values, after the log and again after a copy, found the solid. `verify` did not, because it compares what is sent.
Solids had been taken to need SFCGAL. The cast from `box3d` makes one, and `ST_ForceCollection` and `ST_ForceSFS` keep its flag on a geometry collection.

**Fix.** Both follow the rule for `NaN` points. A copy examines the primary's values and refuses the table. pgoutput reads the WAL record of a row with an ambiguous value,
and requests a copy unless the record shows that the value is exact.

## Which jsonpath texts are ambiguous

The first analysis was that `@.a > 1 && @.b == @.c` could be `... && (@.b == @).c`, so that nearly every filter would need a copy. The grammar excludes that: a parenthesized
predicate with a step is an expression, and `&&`, `!` and a filter take only predicates. Where an expression is allowed, PostgreSQL either parenthesizes a predicate or prints text that does not parse.
That leaves an arithmetic operator, other than the root, whose last operand has a step. `TestEveryRegroupedPathIsAmbiguous` checks the pattern against the server for 6,930 combinations, on 14, 15 and 18.

## Options

- **Refuse each ambiguous text,** or **always copy:** `$ ? (@.price * @.count > 100)` would make its table unreadable, or have it copied at each update of its row.
- **Query the row on the primary:** it can have changed since, and a replica would serve the wrong path in between.
- **Read the WAL record (chosen).** The decoder's printer must find each sent text among the stored paths. A compressed value is not found, which causes a copy. In a record of `COPY`,
  another row's path could stand in for a compressed one, so a second ambiguous row of one record causes a copy too.

## Exact copies

A copy that finds such a value, or a `NaN` point, now rolls its range back and reads it again with those columns as stored bytes. The log still cannot hold a solid or a `NaN` point,
so each write of one costs a copy, where it refused the table.

- Restarting the whole table in that mode was rejected: a copy that continues on a later snapshot would forget the mode, and never end.
- Always reading these types so was rejected: it needs a superuser, and copies one column at a time.
- Keyless tables and key columns stay refused. pgoutput sends the old values of two different rows alike, so a delete could take the wrong one.

## Not solved

- A value inside a composite or a range is refused, because those can embed OIDs. So is any such value if Slipstream's role is no superuser.
- `ST_PatchN` leaves the flag on a polygon too, which [pgoutput drops](compressed-value-in-a-small-row.md).
- A store that an earlier release has filled keeps such a value until `resync`.

## Resulting rules and constants

pgoutput sends some different values alike. The relay then reads the row's WAL record. If that does not show the first column's value, replicas copy the table. The copy reads a value of the second column as stored bytes, with exceptions.

| Value | Sent like | The record does not decide for |
|---|---|---|
| `POINT EMPTY` | A point with `NaN` coordinates | A compressed or out-of-line value |
| A polyhedral surface, TIN or geometry collection with Z | A solid | A compressed or out-of-line value |
| A `jsonpath` with a step on the last operand of an inner arithmetic operator, such as `$ ? (@.a * @.b > 1)` | `$ ? ((@.a * @).b > 1)` | A compressed or out-of-line value, and rows that `COPY` writes together |
