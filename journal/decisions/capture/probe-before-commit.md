# A pgoutput relay logs a commit only after a probe that sees it

## Problem

pgoutput shows no catalog write, so a relay probes the catalogs and marks a commit that can follow one. That check failed open in four ways, and rows then showed under a revoked privilege:

- Marks paused while `TRUNCATE` or DDL outpaced the audits.
- A commit that awaited a synchronous standby was judged by its locks, and most DDL keeps none on a catalog.
- A commit with DDL and no rows was checked only if it changed privileges. A replaced view became readable before the direct revocation of its transaction.
- The probe relied on invalidation messages, which a transaction sends just after it has become visible (by reading).

## Decision

`commitcheck.go` waits until a commit is visible, probes, and marks every difference. Only a relay's own captures are exempt, because replicas have to publish something.
The query of `pg_locks`, the pause of marks, the optional commits of a capture and the hash of owners are gone. The probe finds `REASSIGN OWNED` like any other write.

Without the pause, whatever changes the probe more often than an audit finishes keeps replicas from publishing.

| Option | Verdict |
|---|---|
| Hash only the content of `pg_class`, so that `TRUNCATE` changes nothing | Built first. It misses any write that is undone between two probes. |
| Count a new row version unless the file is new, and the content always | Chosen. |
| Accept staleness during a series of DDL | Built, and rejected: see the table below. |
| Delay the next DDL command until an audit has caught up | Chosen (`commandpause.go`). Role changes are treated alike. Only a transaction that has not written waits, so it prolongs no row lock or exclusive lock. |
| Lock `pg_class` for that | Rejected. It would also stop `TRUNCATE`, `ANALYZE` and temporary tables. |
| Insert the audit into the log at its own snapshot | Not built. A snapshot is not always a prefix of the commit order, and each mismatch would cause a seed. |
| Let event triggers subtract their writes from the probe | Not built. It would remove the audits after ordinary DDL, but needs a new table and work in each command. |

## Measurements

PostgreSQL 18 on three CPUs of a loaded machine, one run each, beside 100 updates a second. Each of 12 rounds committed a direct revocation with a row, and then sampled the lag.
A cell has the rounds that leaked the row, and the median and maximum lag in seconds.

| Series | Tables | bbbd2b3 | Content hash, no delay | Chosen |
|---|---|---|---|---|
| `TRUNCATE` loop | 3 | 0; 0.07, 0.10 | 0; 0.07, 0.08 | 0; 0.07, 0.09 |
| `GRANT` and `REVOKE` loop | 3 | **1**; 1.9, 4.4 | 0; 2.4, 4.1 | 0; 0.7, 3.2 |
| 20 `ALTER TABLE` a second | 3 | **3**; 0.03, 0.07 | 0; 0.09, 0.54 | 0; 0.07, 0.53 |
| `TRUNCATE` loop | 3,000 | 0; 0.22, 0.37 | 0; 0.70, 0.80 | 0; 0.67, 0.79 |
| `GRANT` and `REVOKE` loop | 3,000 | **1**; 2.8, 3.8 | 0; 2.4, 9.5 | 0; 1.1, 2.3 |
| 5 `ALTER TABLE` a second | 3,000 | 0; 0.28, 0.40 | 0; 0.61, 5.9 | 0; 0.56, 0.60 |
| 20 `ALTER TABLE` a second | 3,000 | **1**; 0.32, 0.77 | 0; **40, 67** | 0; 0.62, 0.68 |

Among 3,000 tables a probe took 8 ms instead of 5, and 60 to 130 ms instead of 23 after a `TRUNCATE`, because it now reads `pg_attribute` then. An audit took about 75 ms in both.

A migration of 200 statements (`CREATE TABLE`, `ADD COLUMN`, `CREATE INDEX`, `COMMENT`), each in its own transaction, beside 100 updates a second. All nodes shared three CPUs of a
loaded machine, with PostgreSQL 18. A cell has the range of the migration's seconds, and then of the seconds until the replica had all of it. The wal source has no delay, and is the control.

| Source | Other tables | Runs | bbbd2b3 | Chosen |
|---|---|---|---|---|
| pgoutput | 2 | 6 | 2.0 to 2.2; 1.1 to 1.5 | 2.7 to 4.0; 2.2 to 2.7 |
| pgoutput | 1,001 | 3 | 3.1 to 4.1; 0.7 to 0.9 | 4.0 to 5.0; 1.0 to 2.8 |
| wal | 2 | 3 | 1.8 to 2.8; 1.2 to 1.5 | 2.1 to 2.3; 2.4 to 2.8 |

So the median migration takes 1.3 to 1.4 times as long on pgoutput, against 1.1 on wal. The replica's longer time shows on both sources, so the delay is not its cause.
With the relay stopped by `SIGSTOP` during a pause, each of two sessions waited 2 s twice, until the primary ended the idle transaction. No statement failed.

An independent tester (a model) found two ordinary loops that the delay did not reach, because their sessions have a temporary schema. A cell has the waits of reads that demand no staleness.

| Loop | bbbd2b3 | Before | After | Change |
|---|---|---|---|---|
| `REFRESH MATERIALIZED VIEW CONCURRENTLY` | 0.3 to 0.6 s | Refused after 4 s | 0.7 to 0.8 s | A refresh waits in any session. |
| Create and drop a temporary view | 0.1 to 0.3 s | 0.1 to 0.8 s | 0.1 s | The probe omits the rules, policies and parents of temporary relations. |
| `REFRESH MATERIALIZED VIEW` | 0.2 to 0.7 s | 1.5 to 3.3 s | 1.3 to 2.5 s | None. The cause was not looked for. |

## A write that a new file hides

A `pg_class` write that is undone, while the same table also gets a new file between the same two probes, leaves the catalog that the new file alone would leave.

| Option | Verdict |
|---|---|
| Count every new row version as a change | It finds the write, but beside a `TRUNCATE` every 10 ms a replica published nothing until the test's timeout: no trigger can pause that command. |
| Use pgoutput's repeated Relation message | It also follows `TRUNCATE`, so a write inside a truncating transaction stays hidden. |
| Compare the old row's `xmax` with the new row's `xmin` | It needs a held snapshot, and fails for two `TRUNCATE`s between two probes. |
| Publish only the last commit that a probe covers | The relay learns which one that is only from the next commit, and a snapshot is not always a prefix of the commit order. |
| **Mark the commits before the row's last writer, and end the mark at that writer's commit** | Chosen (`filewriters.go`). The probe has seen the version that this commit leaves, so it needs no audit. A `TRUNCATE` that is the first commit of its probe gets no mark. |

pgoutput shows neither `VACUUM FULL` nor the ID of a subtransaction. Their mark ends two probes later, at a heartbeat, or at a file check.
The probe now reads the versions and the content of `pg_class` on one snapshot: otherwise it could attribute an unchanged content to the writer that had changed it.

### The file check

At first only a pause of two probes ended such a mark. A staging job (`SAVEPOINT`, `TRUNCATE`, 500 rows) at 27 transactions a second then made a replica refuse all 29 reads of another table; at 10 a second it refused none.

| Option | Verdict |
|---|---|
| End the mark at a commit that truncates the table | Wrong: it need not be the last writer, and no SQL function maps a subtransaction to its transaction. |
| Hold `ACCESS SHARE` on the table for two probes | It slows the job, and fails one that has a short `lock_timeout`. |
| **Commit between two reads of `pg_class`** | Chosen (`filecheck.go`), once a mark is 200 ms old. It takes no lock. It counts if both reads have the probed content and equal row versions, and the second sees every commit that precedes it in the log. |

With it, the job at 23 and 70 transactions a second and `VACUUM FULL` at 58 caused no refusal in 125 reads. `TRUNCATE` alone at 79 a second caused 3 in 44 (one run of 6 s each, on three shared CPUs).

## Wrong guesses

- That the assembler could use the connection's context. It also commits the summary of an undecodable transaction, after that context has ended.
- That the `TRUNCATE` loop of this measurement would leak on bbbd2b3. It did only in `TestRowsFollowTheAuditBesideATruncateLoop`.

## Limits

- A direct write to `pg_attribute` or `pg_index` alone is still found through its invalidation. A probe in the microseconds before that message finds it one check later. Reading `pg_locks` in each check would close this, but stalls the lock manager beside a large dump.
- A capture of roles was not checked, so a new membership could precede the audit of a direct write in the same transaction. It now gets a probe of the catalogs alone (`TestMembershipAwaitsTheAuditOfItsTransaction`). A full check would mark it for its own roles, without end.
  The converse, an audit that preceded the capture of a revoked membership, was real too. An audit that has found rows now captures changed roles in its own transaction (`TestAuditIncludesTheRolesOfItsTransactions`).
- Replicas are stale while a commit awaits a synchronous standby. `TestCommitThatAwaitsAStandbyIsPublishedOnceItIsVisible` replaces the test that expected the opposite.

## Resulting rules and constants

A pgoutput relay also logs a commit only after a probe that sees it. It probes at most every 10 ms, which has these consequences:

- Ordinary DDL changes the probe too, unlike `TRUNCATE`, `VACUUM` and `ANALYZE`. Once DDL has kept replicas from publishing for 0.5 s, the relay **delays further DDL** until an audit has caught up, for at most 2 s.
  A command does not wait if its transaction has written, its session has temporary objects and it is no `REFRESH`, or its `statement_timeout` or `transaction_timeout` is 10 s or less. An uninterrupted series of such commands makes replicas stale.
- Replicas are stale while a commit waits for a synchronous standby, because no probe can see it.
- A replica that changes to another pgoutput relay, or starts with several, publishes no further commit until it has caught up. After a minute of that it refuses all reads.
- `TRUNCATE`, `VACUUM FULL` and `CLUSTER` can hide an earlier write of the table's `pg_class` row. So replicas publish none of the commits between the previous probe and that command.
