# Background index builds

## Problem

After 192 index builds on the primary a replica had finished 20 to 29, and nothing showed the rest. One session built one index in each period of 0.5 s.
Each `CREATE INDEX CONCURRENTLY` also waited for the oldest snapshot of any table, so a dashboard's query of 1.5 s set the rate, and a long transaction stopped all builds.

## Options

| Option | Verdict |
|---|---|
| Only more sessions | Rejected unbuilt: beside that dashboard, twelve sessions could finish at most eight builds a second. |
| A plain `CREATE INDEX` on tables without recent writes | Rejected unbuilt: the first write would delay every table until apply had ended the build, and it evaluates deleted rows. |
| Cancel the statement in its last wait, and make the index valid with `indcheckxmin` | Chosen. The index is complete by then, and that flag already hid it from snapshots that a reader imports late. |

A scheduler (`schema/index_scheduler.go`) runs builds, drops and the analysis of loaded tables as jobs, one for each table, at a low CPU priority.
It reads the phase from `pg_stat_progress_create_index`. Without `track_activities` the builds wait as before.

## Measurements

An expression index on 1,000 partitions of 2,000 rows, and an index on 1.5M rows, beside single-row inserts and a loop of 1.5 s queries. Primary, relay and replica shared three CPUs of a busy machine.
Apply builds 19 of the 1,001 itself. Lag is the age of the newest insert, sampled every 50 ms after that commit.

| Three alternating runs | Indexes | Lag, p99 | Lag, maximum |
|---|---|---|---|
| Before | 36 after 30 s, each time | 26, 611, 239 ms | 71, 679, 533 ms |
| After | All, in 19.4, 11.7 and 14.6 s | 61, 450, 279 ms | 78, 551, 375 ms |

The lag varied more between runs than between the versions.

The two changes were not measured separately.

## What failed

- The first scheduler let a `DROP INDEX CONCURRENTLY` that waited for a reader keep its table's builds waiting. It is now cancelled.
- The end of a copy did not change the catalog version, so its missing indexes were found only by the idle search, 10 s later.

## Dropping a guard

`cache lookup failed for statistics object` had been made harmless, by repeating the work, but not removed. A planner copies its table's list of statistics objects and then looks each one up,
and `DROP STATISTICS` takes no lock that it waits for. Maintenance now drops a guard and inserts the same row again for another relation, in one transaction, and deletes that row when all earlier transactions have ended.
Updating the row alone would not invalidate the table's cached list, and updating `pg_class` for that would race with a `GRANT`. Apply still replaces guards directly, when only readers and open streams can be planning, and both repeat.

**Tests.** `TestBlockedBuildsDelayNoOtherTable`, `TestBackgroundIndexIsHiddenFromAnOlderImportedSnapshot`, `TestGuardIsRemovedWhileAStatementIsPlanned`.

## The rules in detail

A replica builds indexes in the background, at a low CPU priority, on up to half its CPUs (2 to 6 builds) and one at a time on each table. One build is reserved for tables up to 64 MiB.
Together they use at most twice the store's `maintenance_work_mem`. A build waits for its table's open transactions, but for no reader, and starts again after DDL on its table.
