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

The bulk load of [untuned workloads](../benchmarks/untuned-workloads.md), which suspended indexes on the one session, is removed: no commit applies enough rows for it.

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

`slipstream-lab bench jobs` on PostgreSQL 18.6, the wal source and 5M rows, beside a standby. Single runs on an idle 32-core machine; all checksums were equal.

| Job | Bookings/s | Maximum lag, ms | Standby | Table unavailable, s | Standby |
|---|---|---|---|---|---|
| A new partition and its load | 40,000 | 185 | 285 | not probed | |
| Load and swap by rename | 3,000; 40,000 | 197; 239 | 208; 222 | 0; 0.1 | 0 |
| Load, key, index and attach; the same with 20M rows | 3,000 | 101; 309 | 48; 1,068 | 0 | 0 |
| `CREATE TABLE AS` and a key | 3,000 | 86 | 451 | not probed; no catch-up in the log | |
| `TRUNCATE` and reload | 40,000 | 131 | 194 | 0 | 18.2 |
| `ALTER COLUMN TYPE` | 3,000 | 388 | 227 | 3.1 | 8.8 |
| `ADD COLUMN` and backfill | 3,000 | 92 | 48 | 9.8 | 45.5 |

The rewrite was 1.5M rows behind at its commit: the primary sorts each index once, and the workers maintain them row by row.

Alternating with d656498 on one 8-core virtual machine, whose speed varies, at 3,000 bookings/s:

| Job | d656498 | Now |
|---|---|---|
| A new partition: maximum lag, ms | 16,653; 17,118; 14,390 | 180; 189; 148 |
| Load and attach: the parent is unavailable, s | 12.5; 11.1; 7.9 | 0; 0; 0 |
| The same job: maximum lag, ms | 176; 155; 86 | **340; 190; 153** |

The jobs themselves took 15 to 60% longer there, because the replica now works at the same time as the primary, on the same cores and disk.

Single runs on such machines, at 3,000 bookings/s, found the other costs that grew with a table:

| Change | Job | Before | After |
|---|---|---|---|
| Dropped files are removed in the background | Seed 540 at 3M rows, a swap | 712 ms | 472 ms |
| An empty table is not truncated again | Seed 552 at 1.5M rows, a rewrite of 8 partitions, in which 48 truncations took half of the commit | 1,672 ms (with statement logging) | 788 ms |

With both, 19 of 20 generated jobs with such steps (1.5M rows) had maxima of 110 to 947 ms, and seed 500 had **1,040 ms**. One made its table unavailable for longer than the standby did: 0.4 s against 0.
At 3M rows, before those changes, seven had 4 to 6.5 s. In six of them the standby lagged by 1.4 to 3.7 s too, and beyond 2 s our refused time counts as lag. Only three were run again at that size, before the second change: 0.9, 1.8 and 2.6 s.

## What stays slow

On the same machines:

| Case | Slipstream | Standby |
|---|---|---|
| A rewrite of 100 partitions, 2M rows: lag of all tables. The profile is flat, with 65 statements for each partition. | **7.5 s** | 0.7 s |
| `RENAME COLUMN` and 1M deletes: the table is unavailable | **2.5 s** | 1.0 s |
| A new key on 2M rows; a dropped column of a keyless table of that size: unavailable | **1.0 s; 1.5 s** | 0.8 s; 0 |
| Add, fill, drop and rename a column of 5M rows: unavailable, for a copy | 25 s | 82 s |
| pgoutput: a load before the key; a rewrite: unavailable, for a copy | **20 s; 20 s** | 0; 13 s |
| pgoutput: a load of 5M rows at 170,000 to 190,000 rows/s: lag, with refusals. Apply logged no delay, and the walsender was nearly always busy. | **32 to 38 s** | 0.2 to 0.4 s |

## Resulting rules and constants

The shadow table gets the indexes that the table is likely to have at the commit:

1. Those that it has, or had when the transaction began.
2. For a new table, also those of the newest table with the same columns, such as the one that it will replace or another partition.
3. Without either, a key on up to three leading columns, if they tell the first rows apart.

| Case | Effect |
|---|---|
| The transaction creates another index | It is built in the background. |
| It adds another key than the expected one | The table catches up, once that index is built. |
| The table has a column of a composite type, or of a type that the transaction has created or altered | It has no shadow table, and catches up. |
| It has no key during the load, or is rewritten or refreshed, and has an enum with a label that was ever renamed, or a composite type that is altered during the load | The table is copied. |
| A row is updated or deleted before the table has a key | The table is copied. |
