# Seeding and table copies

## Problem

A replica needs every row at one known position, from a primary that is under load and runs migrations, without harming
it (P5). `TRUNCATE`, rewrites and renames ignore snapshots, so a snapshot alone can give an empty or a wrong table.

## Protecting tables against DDL

| Option | Verdict |
|---|---|
| Lock every table for the whole copy, as `pg_dump` does | Rejected by reasoning, not built. A migration waits for the copy and every write queues behind it. Locking many tables can also deadlock with a migration, and the victim can be the user's transaction. The gap between snapshot and lock needs detection anyway. |
| Detect a change and repeat the whole seed | Rejected: one staging table that is truncated every minute would prevent a long seed for good. |
| Lock for one 16 MiB range, detect, and leave the table to the per-table copy | Chosen. |

Detection compares the `xmin` of the table's `pg_class`, `pg_namespace` and `pg_attribute` rows inside the snapshot with those
outside, after each range and before its lock is released. Comparing names and relfilenodes would miss a swap of two
column names. `ALTER TYPE ... RENAME VALUE` locks no table, so enums and composite types are checked once at the end, and
a change repeats the seed. Cost: a `GRANT` during the copy also makes that table be copied again.

## Speed

The first version copied ranges on up to 8 connections, built a table's indexes side by side, and then ran `VACUUM (FREEZE, ANALYZE)`. The steps' separate gains
were not measured. In the first run the copy took about 4 s, and indexes and vacuum about 8 s.

**Provisional**: a 32-core machine shared with other work (load average 19 to 48). PostgreSQL 18, 20M rows of three integers
(1.0 GB), a primary key and one secondary index, pgbench offering 2,000 tx/s, 2 GB of shared buffers on both targets, run alternately.

| Run | Process start to `/readyz` | Of which `seed.Run` | Subscription (`binary`, indexes in place) until its copy finished |
|---|---|---|---|
| 1 | 16.2 s | 12.3 s | 148 s |
| 2 | 16.7 s | 11.7 s | 143 s |
| 3 | 14.8 s | 10.5 s | 133 s |

The subscription maintains both indexes row by row. One whose indexes are built by hand afterwards would be faster; that was
not measured. `resync` of the same table took 36 s (one run), because a live table keeps its indexes too. The replica's Go process
peaked at 93 MB. Twelve replicas of an empty database were all ready after 7.7 s, four snapshots at a time.

The estimate of the remaining time counts an index build or a vacuum as half a table copy. It was optimistic while indexes were built:
it said 3 s with 8 s left.

## Writing each page once

That version took 245 s and wrote 55 GB for 13 GB (580 s at 3,000 IOPS), where `pg_basebackup` took 123 s (194 s) and wrote 13 GB. A page went to the WAL and to its file, and again
to both for its hint bits and for freezing.

**Wrong guess:** that `COPY FREEZE` excludes parallel ranges. It needs one transaction for the table, but the ranges can still be read in parallel and take turns on one connection.
Under `wal_level=minimal` they need no WAL, so the seed runs with that and ends with a restart. The price is one backend's speed for each table, which was not measured on a machine with many cores and a fast disk.
A table with a row that the store rejects starts again in the old way.

| 125 MiB/s, PostgreSQL 18, until `/readyz` | Time, s | Written, MiB |
|---|---|---|
| 2 GB (3.3 GB with room for updates), 4 cores: before | 119 | 12,374 |
| The same, after | 63; 59 | 3,392; 3,413 |
| 13 GB, 2 cores and 8 GB; the second with fillfactor 93 | 345; 349 | 16,583; 17,324 |
| `pg_basebackup` of it, on a like machine | 278; 287 | 12,699; 13,158 |

The network limited `pg_basebackup` to about 47 MiB/s, which flatters the ratio of the times. The seed's index builds and analysis alone took about 190 s, mostly reading the table again,
so against a backup that only the disk limits it would take over twice as long.

**The visibility map** was partly unset for two reasons. A vacuum beside an older index build cannot freeze. And a hint bit waits for the flush of the latest asynchronous commit
among 32 neighboring transaction ids, so a concurrent `ANALYZE` blocked it too. All vacuums now come last, after a flush.

**An empty schema** of 1,356 tables took 72 s, and one of 10,000 took 313 s. [Creating the objects](../capture/large-schemas.md) was one part. Describing the tables through a peer's gateway was
44% of the rest; it now uses up to eight connections and checks all definitions in one query, and an empty table is not copied. 
With 1,000 tables, each with a sequence and two indexes, a replica on 8 cores was ready after 9.0, 9.5 and 9.7 s. With a check for each table it took 22 to 24 s there.

## The slot's snapshot

- A slot's snapshot counts a transaction as committed when its commit record is in the WAL, which can be before the backend
  has set its status. The seed waits for those backends. Reasoned from the order of the steps of a commit; not reproduced.
- **Wrong guess:** that `pg_current_snapshot()` always yields valid `pg_snapshot` input. The stress test got `12927:12819:`.
  The snapshot builder ignores commits in its first phase, and only a commit advances `xmax`. The snapshot is right; the wait above
  had to clamp `xmax`. `TestSlotSnapshotWithOutdatedXmax` forces it.

## Abandoned sessions

**Wrong guess:** that five-minute timeouts on the primary were short enough. A fault run left four replicas' connections half-open
while they held all four admission locks, and no copy in the fleet could start for minutes. The server's timeouts are now 20 s, and every
session pings while it is idle, so a slow store does not trip them.

## The per-table copy

A second engine applies the table's changes from the copy's position and never passes the main engine. They meet between two
commits. The second engine's SQL names tables, and the main engine can rename them at any time, so a swap of names could have sent its
writes to a table that is being served. It therefore checks the definitions before every commit.

With the last step of the handover removed on purpose, three handovers missed the bug in 2 of 4 runs, since a handover often coincides
with no commit. The test now makes twelve. `TestCopiesUnderStress` (swaps of tables, columns and enum labels, rewrites, truncations,
with `resync` and `verify` running) ended with equal tables in every run, the longest 150 s on each source.

## Table copies from a peer

Under the full load, a 500-row table that was altered during a seed stayed unreadable for 42 s: each copy needed a temporary slot on the primary, which waits for the
open rebill. A peer that already has the table now supplies it, at a position not before the replica's own. `resync` keeps the primary, and so does every second attempt
after a failure. No peer has the table after a rewrite that reaches all replicas at once; that copy now [avoids the slot](copy-snapshot.md).

A replica that was up to 60 s behind also held a copy's snapshot on the primary while it caught up. It now waits until it is fresh, and releases the snapshot after 5 s.
The price is that a replica that stays more than 5 s behind cannot copy from the primary.

The same runs copied tables twice without any DDL. A table's version included its `pg_class.xmin`, which changes when the peer adapts its fillfactor. It now has the name
and the file number instead.

## The rules in detail

A replica seeds itself when its directory is empty, damaged or too far behind, and after a database that is not UTF-8 gets a name that is not ASCII. It copies from a serving replica if the
primary DSN's user and password work at that replica's gateway, and otherwise from the primary. So does a table copy, unless no peer has the table or `resync` requested it.
While either waits for the primary it keeps asking the peers, and takes the source that is ready first. A seed uses no peer of a newer PostgreSQL major version.
Peers come from the replica's relays. With `--seed-method primary`, a seed uses none.

It keeps its store and reports the cause after a wrong file mode or owner, a missing library, a bad `--store-setting`, an older `--pg-bin`, or a `--relay` of another database than `--primary`.
If DDL commits while a seed reads the primary's definitions, the replica serves no read, at any staleness, until it has applied that DDL. A failover that loses it causes another seed. So can a rename, a drop, or DDL that makes it refuse a view.
A seed or copy repeats a connection attempt that times out for up to 15 s, except its first to a peer.
A table copy first waits up to 30 s for the replica to be fresh, and starts over if apply has not reached the primary's snapshot within 5 s.
A copy or a catch-up ends, with `40001`, an open transaction whose lock on the table blocks it.

A seed fails at its start, as with a full disk, if the source's statistics show that the rows and their primary keys exceed the free space. It does not check a store in memory, Btrfs or ZFS.
A copy of a table above 16 MiB builds the plain B-tree indexes, except the key's, after its last row.
