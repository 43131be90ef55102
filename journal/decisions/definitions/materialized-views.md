# Materialized views

## Problem

Reporting replicas need them, but a publication cannot contain one. A replica must never serve the rows from before a refresh with later commits.

## Getting the rows

| Option | Verdict |
|---|---|
| Run `REFRESH` in the store | It runs users' code in apply, stalls other tables, and gives other rows with `now()`, `random()` or a table that is not replicated. |
| Put the rows in the schema change's payload | The event trigger would scan the view and write it to the WAL a second time, in the user's transaction. |
| Copy the view after each refresh | Chosen for pgoutput, and as the fallback. The view is unreadable meanwhile, which defeats `CONCURRENTLY`. |
| Decode its WAL, and identify deleted rows by their TIDs or by comparing hashes | TIDs need a map of every row that seeds also carry. Hashes need a scan of the view after each refresh. |
| Decode its WAL under `REPLICA IDENTITY FULL` | Chosen for the wal source. A plain refresh is a load into new storage, and a concurrent one deletes and inserts rows of a keyless table. It alters the view on the primary, and logs deleted rows. |

Every refresh's schema change requests a copy, and the WAL source cancels that request only when it has logged the rows. So an unforeseen case costs a copy instead of giving stale rows.
The audit compares the `xmin` of a view's row of `pg_class`, which finds a refresh under `event_triggers = off`. `VACUUM FULL` of a view can therefore cause a needless copy.

## The relation in the store

PostgreSQL lets only `REFRESH` write a materialized view, so the store has a keyless table. `relreplident` marks it, and the store's `pg_matviews`, `pg_tables` and `information_schema` views are patched to read that mark.
`pg_class.relkind` stays `r`.

Setting `relispopulated` to false gave readers PostgreSQL's own error for an unpopulated view, but also failed apply's scans. The guard of refused tables raises the same SQLSTATE instead.

`TestMaterializedViewsFollowThePrimary` covers both sources.

## Measurements

`bench jobs` with a view of 2 million rows and 1,000 bookings a second, on PostgreSQL 18 with the wal source. The primary, a replica and a physical standby shared a 4-core VM. One run each; the checksums were equal.

| Job | Maximum lag | Standby's | A query of the view waited | On the standby |
|---|---|---|---|---|
| `REFRESH ... CONCURRENTLY`, changing 500,000 rows | 0.17 s | 0.15 s | 0 | 0 |
| `REFRESH` | 1.31 s | 1.41 s | 3.8 s | 5.8 s |
| Create a second view, index it and swap the names, in one transaction | 1.97 s | 1.64 s | 3.5 s | 0 |

## Resulting rules and constants

| Source | `CREATE`, `REFRESH` | `REFRESH ... CONCURRENTLY` |
|---|---|---|
| wal | Like a load into a new or truncated table. | Like `DELETE` and `INSERT`, without effect on readers. |
| pgoutput | The view is copied. A read waits for the copy for up to its `wait_timeout`, and then gets `55000`. | The view is copied too. Earlier transactions keep its old rows, and a new read waits for at least 5 s. |

The wal source also copies a view after both kinds of refresh in one transaction, and after a concurrent refresh under another replica identity than `FULL`.
Slipstream sets `REPLICA IDENTITY FULL` on materialized views, so a concurrent refresh writes its deleted rows to the WAL. `slipstream teardown` resets it.
