# Concurrent DDL: old snapshots and deadlocks

Problem: `TestRandomConcurrentDDL` failed in 28 of 604 runs on PostgreSQL 18 with 14 copies at once, on released code too. Its seed does not determine the interleaving, so it now prints the
statements and payloads of a failed run. That dump was never needed: each class was reproduced with two sessions in a fixed order, from reading the code. So the table says which
cause can produce a symptom, and not which one produced each recorded failure.

## Causes

| Symptom | Cause | Test (fails on the released functions) |
|---|---|---|
| Wrong layout; an audit's seed; a privilege on the wrong column; a missing index or comment | Above `READ COMMITTED` the trigger read catalogs with the transaction's snapshot. A table created since had no visible `pg_class` row, so its changes were dropped. | `TestDDLOnObjectsNewerThanTheSnapshot`: `rename_column`, `swap_privileges`, `create_index`, `comment`, `partition_key` |
| "cannot add column to a partition", "cannot drop inherited column"; an index only on the store | The list of a table's members carried that snapshot, so the store kept a link or index that was newer, although the command had removed it. | `detach`, `detach_and_add`, `no_inherit`, `replace_index` |
| A lost default or generation expression | The column's `pg_attrdef` row was newer than the snapshot. | `keep_default`, `keep_generation` |
| **An outdated policy** or view; a view that the store lost to a cascade ("syntax error at or near" its OID); "dropped while it was being described" | The snapshot sees two versions of a row: the old one and the transaction's own. An index scan returns only the first of a HOT chain (`heapam_index_fetch_tuple`), so the own row was missed. Otherwise `pg_get_viewdef`, which queries `pg_rewrite` through SPI, finds two rows and returns NULL. | `alter_policy`, `replace_view`, `view_dependency` |
| The user's `SET UNLOGGED` fails | The start trigger did not see the table either. | `set_unlogged` |
| "could not capture CREATE INDEX: deadlock detected" | A stale description made the trigger unpublish the table, which upgrades the command's lock. | `TestOldSnapshotIndexesATableThatAnotherCommandAwaits` |
| An index only on the store, at any isolation level | `ALTER INDEX` observes the table's other indexes without a lock on the table. One that was dropped before the commit was created again. | `TestDDLThatDoesNotLockItsTable` |
| A seed after a lock timeout (14 to 17) | `GRANT` writes a row of a partition without locking it, and a later command on the parent deparsed that partition. | `TestCaptureSkipsAPartitionThatItOnlyGranted` |
| **A writer fails with a deadlock** | Capture's wait closed a cycle just when the writer's `deadlock_timeout` expired. | `TestWriterSurvivesItsDeadlockCheckDuringCapture` (four waits) |
| **A writer's `TRUNCATE` fails at once** | The relay held `ACCESS SHARE` and queued for `SHARE`. PostgreSQL fails a backend that joins the queue behind a waiter that it must wait for and that it blocks (`RememberSimpleDeadLock` in `proc.c`). | `TestWriterUpgradesItsLockWhileARelayPublishes` |
| Writers blocked until a migration ends | A command with a weak lock published a deferred table and kept `SHARE`. | `TestCaptureKeepsNoLockThatTheCommandLacks` |

The one recorded deadlock in `CREATE TABLE` has no test of its own. Above `READ COMMITTED` every command handled all tables that the transaction had written, so it could take the path of the `CREATE INDEX` case.

## Reading the latest catalogs

| Option | Result |
|---|---|
| More special cases, with functions that read the catalog cache | Rejected unbuilt. No function lists a table's indexes or inheritance parents, or deparses a view without SPI. Each query that joins two catalogs would remain a suspect. |
| Detect a stale snapshot and let a relay describe the object later | Rejected unbuilt. It was the existing repair for keys. A missed own row cannot be detected, and a policy would be outdated until the poll. |
| Seed again after all DDL above `READ COMMITTED` | Rejected unbuilt: some applications run every transaction so. |
| A new snapshot from a cascading delete | Chosen. `ri_PerformCheck` runs it with `GetLatestSnapshot`, and a `STABLE` statement trigger inherits that snapshot. One code path serves all isolation levels. |

The risk is a `VOLATILE` function among the readers, which would silently return to the old snapshot; `TestStableFunctionsCallNoVolatileOnes` checks the call graph. The special cases for old snapshots are gone,
and with them three catalog scans per command.

Milliseconds per command, PostgreSQL 18, 1,000 tables, means of 30, three alternating rounds on an otherwise idle machine. The rounds share one database and drift upwards.

| | `CREATE TABLE` | `ADD COLUMN` | `CREATE INDEX` |
|---|---|---|---|
| `READ COMMITTED`, before | 1.6, 2.0, 2.6 | 1.2, 1.4, 1.8 | 1.2, 1.5, 1.8 |
| `READ COMMITTED`, after | 2.0, 1.9, 2.8 | 1.5, 1.4, 2.0 | 1.5, 1.5, 2.2 |
| `REPEATABLE READ`, before | 5.3, 8.2, 7.3 | 4.5, 7.3, 6.4 | 4.6, 7.2, 6.4 |
| `REPEATABLE READ`, after | 1.9, 2.1, 3.1 | 1.4, 1.5, 2.3 | 1.5, 1.6, 2.4 |

## Waiting for locks

| Option | Result |
|---|---|
| A `lock_timeout` below `deadlock_timeout` | The released design. It keeps capture's own check from running, but the other backend may have started to wait earlier. |
| Only poll with `NOWAIT` | Rejected unbuilt: a table that always has a writer would never be published. |
| Queue, unless `pg_locks.waitstart` shows a check that is near, or the transaction already has a lock on the table | Chosen. It polls in those cases. |

A user's transaction now publishes a table only if it already holds a strong enough lock, and the relay takes one lock without an upgrade. Deparsing has no `NOWAIT`, so it retries with a 1 ms timeout. Its first try is
not guarded, because that would read `pg_locks` in every command. That left three cases: see `capture-deadlocks.md`.

Not fixed: `DROP INDEX` also observes, without a lock, every table whose replica identity index is missing. Such a table is not replicated, but its store could keep a concurrently dropped index until the table's next DDL.

## Wrong guesses

- *Describing only own rows is independent of the isolation level.* The earlier design assumed that a transaction sees its own rows. With an old snapshot an index scan can hide them.
- *The wrong column privilege is a missed `REVOKE`.* The case that reproduces it is a missed rename, which leaves the privilege under the old name.
- The first `detach` and `no_inherit` cases passed on the released functions, because the test's relay poll repaired the store. They now compare before the poll.
- The first `replace_view` case passed with the wrong query, because both queries returned no rows.
- The cases `column_type`, `rename_twice`, `row_security` and `composite_type` pass on the released functions too.

## Runs

`TestRandomConcurrentDDL` with its workload and assertions unchanged, 14 copies at once on 12 cores:

| PostgreSQL | Runs | Failures |
|---|---|---|
| 18 | 1,111 | 0 |
| 15 | 328 | 0 |
| 14 | 391 | 0 |

A wider workload that is not in the repository added policies, inheritance, owners, keys, functions and a polling relay, and compared 25 times per run. It passed 28 runs on version 18 and 14 runs on version 14.

## A regression from the polling
PostgreSQL's regression scripts then caused a needless seed in 2 of 4 runs of one group, and in none of 3 with the released capture: `could not capture DROP FUNCTION: canceling statement due to lock timeout`.
That group runs `VACUUM FULL` on catalogs. The 1 ms timeout also covered the code between two attempts, which has no handler. It now covers only an attempt, and 8 of 8 runs passed.
The counts above predate this change.

**Wrong guess: capture crashed the primary.** Scripts newer than the 18.6 server test a crash of `REINDEX CONCURRENTLY` that was fixed later. A plain 18.6 server crashes on them too.
