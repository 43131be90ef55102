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

`COPY FREEZE` needs one transaction per table, so it excludes parallel ranges; it was not measured. The seed copies ranges on up to
8 connections, builds a table's indexes side by side, and then runs `VACUUM (FREEZE, ANALYZE)`. The steps' separate gains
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
