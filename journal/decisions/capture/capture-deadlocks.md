# The last deadlocks of schema capture

Problem: after `concurrent-ddl.md`, capture could still make a statement fail with a deadlock in three documented cases. Each was reproduced on the released functions (PostgreSQL 15) before its fix.

| Case | Test (fails on the released functions) | Fix |
|---|---|---|
| A session has its own `deadlock_timeout`. The guard assumed the server's. | `TestWriterSurvivesItsDeadlockCheckDuringCapture` (300 ms and 2.2 s), `TestCaptureJoinsNoLockQueue` (1 ms) | Poll. A relay queues only for its first table. The wait for a type's users queues only while nobody else has waited for 20 ms. |
| The migration goes on to wait for a transaction that needs capture's lock | `TestMigrationWaitsWithoutALockOfCapture` (six cases) | Release the locks of deparsing. Leave the unpublishing after a cast or operator class to a relay. Lock a type's users after all deferred triggers. |
| The 1 ms wait of deparsing | `TestCaptureJoinsNoLockQueue` (function, view, policy, index) | Take its locks first, with `NOWAIT`. |
| Not documented before: `SET UNLOGGED` upgraded from the lock of `ALTER PUBLICATION` | `TestWriterUpgradesItsLockWhileSetUnloggedWaits` | Take the command's own lock first. |

## Releasing the locks of deparsing

Without the lock, another transaction can swap two names and commit first, and the store would bind the function's text to the wrong table.

| Option | Result |
|---|---|
| Send only the altered attributes | Rejected unbuilt: a replica of the release would ignore them, `SECURITY DEFINER` included. |
| Check the names again at the commit, on the primary | Rejected unbuilt: it cannot tell the transaction's own later renames from another's. |
| Send the names that deparsing used, and have the store compare them at that point of the log | Chosen. It is an audit entry whose snapshot includes every transaction, so by their code replicas of the release check the names too. A difference causes a seed. |

## Running last at the commit

PostgreSQL does not tell a deferred trigger why it fires. So the trigger queues a second event. If that fires at once, the constraint is immediate, and the trigger defers it by name.
Otherwise the transaction is committing, and 16 rounds let 16 generations of the user's triggers go first. A deeper chain, or a holdable cursor that waits for a lock, would still run later.

## What cannot be removed

| Case | Why |
|---|---|
| A superuser's `SET deadlock_timeout` below 0.2 s, during the wait for a type's users | No session can read another's setting, and any wait in a queue is visible to the deadlock detector. Polling removes the case, but busy tables would often be copied: within 100 ms, polling got the lock in 20, 11 and 9 of 20 attempts with 1, 4 and 16 writers, and queueing in all (on a shared machine). A relay cannot queue on the migration's behalf: the writers that queue behind it make the migration's `NOWAIT` fail. |
| The lock that unpublishes a table after `ALTER TYPE ... ADD ATTRIBUTE` | The same transaction can go on to write the table. A published row with an attribute such as `aclitem` has no binary format, so a source could not pass it. |
| `SET UNLOGGED` among several `ALTER TABLE` commands of one text | The start trigger is not told which command is starting, and `ACCESS EXCLUSIVE` on a later command's table would change the user's lock order. |
| Deparsing a view, materialized view, foreign table or sequence | `LOCK TABLE` rejects them or also locks a view's tables. Capture reads `pg_locks` instead, which leaves the time between that and the deparsing. |

Found by reading and not fixed: after `SET TRANSACTION READ ONLY`, the commit of a label rename cannot write its payload. It fails, because replicas could otherwise be wrong.

## Wrong guesses

- *`slipstream.type_change` is only the old trigger's queue.* Table copies wait for the holders of its lock, and replicas of the release name it. It stays, as a table without rows.
- *`NOWAIT` succeeds if the transaction has a stronger lock.* Before version 17 it fails if a writer is waiting, which caused a needless copy (`TestMigrationThatLocksATypesUserCausesNoCopy`).

## Runs

- `TestRegressionScripts` on PostgreSQL 18, in six parts that cover all groups: no wrong answer, and only the intended seed of `alter_table`. At the end of the last part, 580 tables and 42 views matched, and 66 tables were refused.
- The tests of `internal/schema`, `TestRandomConcurrentDDL` among them, passed on PostgreSQL 14, 15 and 18. With the final SQL, 24 more runs of the random test passed on 18.
- The cost of the new locking to a DDL command was not timed.
- The script of `dee4a1f` fails on a primary that the new script prepared *first* (`cannot ALTER TABLE "pending_detach" because it has pending trigger events`). It was found too late to fix. A downgrade after an upgrade works (`TestReleasedCaptureIsUpgraded`), because that table then exists.

## The publication's own lock

The fault tests with bulk jobs found a failed write on the primary and a seed of every replica, without any fault, in three runs of three. From version 15 on, `ALTER PUBLICATION` locks the publication until its transaction ends.
So while a job that had created a staging table was open, another session's `DROP CONSTRAINT` of a key could not unpublish its table, and that table's next `UPDATE` failed.

| Option | Why not |
|---|---|
| Wait for the lock | The migration would block its table for as long as the job runs, and could deadlock with it. |
| Leave it to a relay | The updates fail meanwhile. |
| Set `REPLICA IDENTITY FULL` | It changes the user's table, and its WAL volume. |
| Delete the two kinds of catalog row directly (**chosen**, after the usual 0.7 s) | It needs a superuser. |

Inserting such rows directly would also save the copy of a table that is created meanwhile. That was not done: it is only a matter of speed, and a missing cache invalidation there would lose rows.

## Resulting rules and constants

| When | Lock that Slipstream takes | If the table is busy |
|---|---|---|
| A table becomes replicable | None in the user's transaction. If the command does not hold `SHARE ROW EXCLUSIVE` or more, a relay takes that lock for its next poll. | The relay waits up to 0.1 s, and tries again every second. |
| A command begins a transaction's writes | `ROW EXCLUSIVE` on `slipstream.installation`, released at once | It waits up to 2 s for a pgoutput relay's audit. |
| A table is published, from PostgreSQL 15 on | That of one of 12 staging publications (4 others for some generated columns), until the transaction ends. Its commit, or else a relay, moves the table to publication `slipstream`. | If all are locked, the table is published later and copied. |
| A table is unpublished, from PostgreSQL 15 on | The publication's, until the transaction ends | After 0.7 s, the table is deleted from `pg_publication_rel` directly. |
| A cast or an operator class makes a table unreplicable | None in the user's transaction. A relay takes `SHARE UPDATE EXCLUSIVE`. | The relay waits up to 0.1 s, and tries again every second. Replicas refuse the table from the commit on. |
| A table needs another replica identity | None if the command holds `ACCESS EXCLUSIVE`. Otherwise a relay takes that lock, or your `ALTER PUBLICATION` does if `FULL` would fail the table's updates. | Either waits up to 30 ms. A relay tries again every second. |
| A materialized view has the default replica identity | None in the user's transaction. Unless a `CREATE` or plain `REFRESH` already holds `ACCESS EXCLUSIVE`, a relay takes it once. | The relay waits 1 ms, and tries again later. |
| A composite type gets an attribute that makes a table unreplicable | `SHARE UPDATE EXCLUSIVE`, until the transaction ends. It does not block writes. | After 0.7 s, replicas seed again. |
| A label is renamed or a composite type is altered | `SHARE` on the tables that use it, during the commit and after the deferred triggers. | After 0.1 s, replicas copy the table again. |
| A function or policy whose parsed SQL reads a table is altered | `ACCESS SHARE` on that table, while the command is described. | After 0.7 s, replicas seed again. They also do if another transaction alters the table's name or columns and commits first. |

These waits do not make another statement the victim of a deadlock. In a user's transaction Slipstream polls for its locks, and a relay joins a lock's queue only while it holds no lock that a user needs.
The `SHARE` lock does use the queue, because polling never gets a table that always has a writer. It does so only while no other session has waited for more than 20 ms, and for at most a quarter of
the shortest `deadlock_timeout` of the server, the database and the roles. To rule out a copy, start the migration with `LOCK TABLE ... IN SHARE MODE`.

- PostgreSQL rejects `SET UNLOGGED` on a published table, so Slipstream finds the table's name in the statement and unpublishes it first. Among several `ALTER TABLE` commands in one query string or function,
  or without a superuser, it waits for an open transaction that has unpublished a table.
