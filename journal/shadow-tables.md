# Shadow tables, and tables that catch up alone

## Problem

After [stream apply](stream-apply.md) was rebuilt, the rows of a table that their own transaction had created, truncated or redefined were still pending: one session applied them at the commit,
and every table waited. On d656498 a new partition of 5M rows cost 9.5 s and a swap by rename 11.1 s. A key that was added after the load cost a table copy of 6.9 s.

## New storage

| Option | Result |
|---|---|
| Commit the DDL early | Catalog queries would show an open transaction, and an abort needs an undo for every kind of DDL. Not built. |
| Rename the shadow table into place | Views, policies and row types refer to the old OID. The reconciler would need a second way to create a table. Not built. |
| Commit the shadow table's rows early, and build indexes when the primary does | A savepoint rollback would repeat the load, and the last index would still start at the commit. Not built. |
| **Chosen:** run the pending DDL unchanged on the empty real table, then exchange the files in `pg_class` | The shadow table's definition is only a prediction. The installation compares columns and indexes, so a wrong one costs time and never a row. |

Workers hold uncommitted rows, so a shadow table can get no index later, and indexes have to be predicted. The tables that are read and written right after their commit replace or join
an existing one, which has the same layout hash. For the others the first rows suggest a key.

Three traps, found by reading PostgreSQL's source:

- With `wal_level = minimal`, a relation that the transaction has created or truncated skips the WAL, and only its *original* file is synced at the commit. After the exchange, later
  writes would have been lost in a crash. Stores now always run with `replica`. The cost is that index builds, in seeds too, write WAL; it was not measured by itself.
- `TRUNCATE` empties such a relation in place, which no rollback undoes. The installation therefore opens a savepoint.
- The statistics count the rows for the shadow table, so autovacuum would never analyze the real one. Maintenance does.

One defect was committed: the key router can make a row pending while the shadow table takes the others, and such a row was applied before the installation, or lost. The model test needed
1,200 seeds to show it twice. Its truncations are now followed by many changes, and the default 150 seeds fail without the fix.

The bulk load of [untuned workloads](untuned-workloads.md), which suspended indexes on the one session, is removed: no commit applies enough rows for it.

## Loads before a key, and rewrites

The WAL has these rows, and pgoutput does not send them. The decoder logs them between two markers. The reconciler still decides that the table needs a copy, and a confirmed load then
completes that copy at once. So any doubt (an update without a key, an unsupported type, a lost decoder state) only drops the load. It covers one transaction, because a replica may
change to a pgoutput relay between two.

On pgoutput, publishing a table without a key would make its updates fail (P5). A second, insert-only publication would avoid that, but misses `CREATE TABLE AS`, whose rows precede
the event trigger, and before PostgreSQL 18 a slot fails on WAL from before a publication existed. Not built.

## A new layout and then rows

| Option | Result |
|---|---|
| Alter the real table early, and block its readers | As long as on a standby, plus the undo. Not built. |
| A second `pg_class` row with the new columns on the same files | No reader would wait. But extension locks are per relation OID, so vacuum or a lagging worker on the other row could corrupt the file. Rejected for that risk. |
| Copy the table | It exists already, but costs the table's size and loads the primary. Kept for rows between two layouts. |
| **Chosen:** omit the rows from the commit, and give them to the table copier's engine | It costs the rows' number, and bounds every other cause of pending rows too. The backlog is not durable: after a crash the table is copied. |

Converting rows to the last layout would remove the copy for an expand-and-contract migration. It fails on `SET NOT NULL` between two passes, and was not built.

## Measurements
