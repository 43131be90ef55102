# Direct writes to the primary's catalogs

## Problem

`UPDATE pg_enum` and `UPDATE pg_attribute SET atttypmod` are common recipes, and fire no event trigger. A replica kept the old label, or rounded new `numeric` values to the old scale, for good.

## Options

| Option | Verdict |
|---|---|
| Let the WAL decoder report catalog rows | Not for pgoutput. |
| Each replica compares its schema with the primary's | The primary's cost would grow with the fleet, and the comparison needs a common position. |
| Scan only when the catalogs' statistics counters move | Not built. Temporary tables move them all the time, and they depend on `track_counts`. |
| The relay sends the rows with a recent `xmin` through the log | Chosen. The store already knows which transaction last changed each description, so it can ignore what the audit could not see. |

A difference causes a seed. An `ALTER` on the store would keep the rows that were rounded in the meantime.

`pg_visible_in_snapshot` would select new rows more tightly than an age does, but it takes the subtransactions of a running transaction for finished. A hash keeps the same rows from being sent again while an old transaction is open.

Only fields that do not depend on other objects' names are compared. Owners and privileges are left out, because the poll for `REASSIGN OWNED` can come after the audit.

One audit of a small database took 2 ms. PostgreSQL 15's regression scripts, with an audit after each group and those of the relay, caused no needless seed. Every test of package `schema` audits after each step.

## Not done

- **Wrong guess:** that a seed always gives equal rows. After the scale of a `numeric` column is raised, the primary's old values keep their scale, and the store pads them, as a restored dump would.
- Redefined system views. Their text differs between versions, so only `xmin` could select them. But PostgreSQL's own fix scripts for minor releases redefine such views, and refusing those would break clients for no wrong row.
