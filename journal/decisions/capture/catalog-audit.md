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

Only fields that do not depend on other objects' names are compared.

One audit of a small database took 2 ms. PostgreSQL 15's regression scripts, with an audit after each group and those of the relay, caused no needless seed. Every test of package `schema` audits after each step.

## DDL without event triggers

The first audit skipped unknown objects and compared neither privileges nor policies. Under `SET event_triggers = off` a new partition, a rewrite and a `REVOKE` went unnoticed for good.

| Option | Verdict |
|---|---|
| The WAL decoder decides, and an undescribed write causes a seed | Rejected. It sees only a row's address for most catalogs, and the WAL omits the unchanged bytes of an update, so it has to guess. Each wrong guess would cost a seed. |
| Audit after every DDL commit | Rejected. Every migration would suspend reads for a scan of `pg_attribute`. |
| Describe recent objects again and apply the result | Rejected. Deparsing waits for a migration's locks, and a failed audit stops heartbeats. Descriptions carry a hash of the parsed form instead. |
| Compare a checksum of all objects | Rejected. The two sides would have to agree exactly on which objects are described, and a disagreement would cause a seed after each DDL. |
| The decoder only suspects, and the audit decides for both sources | Chosen. A wrong suspicion costs one audit, during which replicas [suspend their snapshots](../access/role-capture.md). |

The existence check is asymmetric, so that a mistake is harmless. A recent row must be known only if it is certainly described, and a stored object is dropped only if a superset of the described keys lacks it.
The store remembers its last 256 drops and its seed's snapshot, because either can fall between an audit's snapshot and its commit.

`ALTER COLUMN TYPE ... USING` with the same type leaves the catalogs equal to those after `CLUSTER`. The decoder sees its rows go into a transient table. The audit sees that one transaction
has written an equal `pg_attribute` row and the indexes' rows. A new `xmin` with a new file is not enough: `VACUUM FULL` clears missing values, and `DETACH PARTITION` changes `attinhcount`.

**Wrong guess:** that only a superuser can bypass event triggers. PostgreSQL 18's regression scripts caused two seeds through `EXPLAIN ANALYZE CREATE TABLE AS`, which fires none.
The audit now carries the whole description of such a table.

Keys, domain constraints and the privileges of built-in objects were at first left to the periodic audit. Suspecting their catalogs gave two false matches: the `CHECK` that `DETACH CONCURRENTLY` adds,
and the equal `pg_class` row that `VACUUM FULL` writes for a mapped catalog.

Temporary functions are tracked by their addresses in `pg_proc`, because some ORMs create one for each statement. The cost of an audit in a large schema has not been timed.

## Not done

- **Wrong guess:** that a seed always gives equal rows. After the scale of a `numeric` column is raised, the primary's old values keep their scale, and the store pads them, as a restored dump would.
- Redefined system views. Their text differs between versions, so only `xmin` could select them. But PostgreSQL's own fix scripts for minor releases redefine such views, and refusing those would break clients for no wrong row.
