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

## Resulting rules and constants

| Source | When a change is found |
|---|---|
| wal | At its own commit. Reads wait until the audit has arrived, so none gets a wrong answer. |
| pgoutput | Before the next commit with rows or DDL, and before the next heartbeat. Replicas publish nothing from that commit until the audit has arrived. |

| Change | Effect on a replica |
|---|---|
| An owner, a privilege, a default or a comment; a dropped object other than a column or an enum label; a detached partition; a new schema, sequence, function, type or view | It follows in place. |
| An index other than the key; a constraint, identity or trigger of a table | It follows in place about a second later, once the table is not locked exclusively. |
| A new table or partition, as by an extension or `EXPLAIN ANALYZE CREATE TABLE AS` | That table is copied. If DDL uses it or its new schema before the audit, the replica can seed again. |
| `ALTER COLUMN TYPE ... USING` that keeps the type | The table is copied again. |
| A table loses or gains its key | A relay changes its replica identity, or unpublishes or publishes it. |
| Any other new or altered object; a table that was removed from the publication | It seeds again. |
| `SET NOT NULL`, a sequence's options, a trigger of a view | Not followed until the next seed. |
| `VACUUM`, `ANALYZE`, `CLUSTER`, `REINDEX`, `TRUNCATE`, statistics, temporary objects | None. |

Before each heartbeat a relay probes the catalogs, and waits for an audit if they have changed. Among 10,000 tables a probe takes about 13 ms of the primary's time, and an audit 100 ms.
The wal source needs the probe for defaults, comments and indexes, and for a write that ordinary DDL follows in its transaction if that DDL is on an extension or the session's login is no superuser.
The relay's `/status` counts the commits after which replicas awaited an audit as `undescribed_commits`.

| A superuser of the primary | On a replica |
|---|---|
| Creates a function, aggregate, operator, type, collation, dictionary or text search configuration in `pg_catalog` | Replicated. |
| Creates a function, aggregate or operator there that has the name of a built-in one | Using it raises the reason, because apply's own statements could resolve to it. Create it in another schema. |
| Alters a text search dictionary or configuration that is built in or an extension's | Replicated, and tables whose generated columns use it are copied. If the store cannot follow, the replica seeds again without it. |
| Redefines or renames a built-in function, or redefines an extension's | The replica seeds again. Calling the function is then `permission denied`, and a table whose generated column calls it is refused. `status` lists it. |
| Redefines a system view | The replica seeds again. Reading the view then raises the reason. |
| Changes the cost, volatility, `LEAKPROOF` or `PARALLEL` of such a function | Left out. |
| Moves a function, operator or table into or out of `pg_catalog`, or a view into it | The replica seeds again. It has no user tables or views there, and no user objects in `information_schema`. |
