# Continuous role changes blocked all reads

**Found by** an independent tester (a model). While two sessions altered a role for 25 s, a replica on wal answered no read, even with `max_staleness = off`.

**Causes.** A replica publishes only after a capture that includes the last role change, and there always was a later one. Meanwhile it also withheld its newest snapshot.

**Fix.** That snapshot stays readable, since [additions](additions-on-old-snapshots.md) now keep it from later privileges. After 250 ms of a series, a capture locks the catalogs of roles,
so that none changes before it commits, and tells replicas that it is complete.

**Failed attempt.** That alone left a gap of 21.8 s at about 2,000 changes a second, and 3.2 s at 500, because a replica applies each mark as a schema change. The decoder now
logs one mark for each capture during a series, and the relay captures at the heartbeat's pace. The longest gap was then 120 ms.

**A later regression.** Changes more than 20 ms apart each have a mark. Once the leader estimated a series' work in advance, it took a backlog of those for a series of DDL, and planned a deferral for each.
Each plan searched the catalogs' names for 6 ms, and was discarded because it had no table. That search now waits for the scope's first object.
A paused replica with the race detector, on a busy machine, caught up with 200 such changes in these times, in three alternating runs:

| Build | Seconds |
|---|---|
| bbbd2b3 | 0.51, 0.62, 0.52 |
| a9fcfc66 | 1.99, 1.63, 1.64; earlier 1.01, 0.51, 6.26 |
| Before the fix | 3.33, 2.81, 2.76 |
| After it | 0.96, 0.91, 0.78 |

With 2,000 changes without gaps, every build's best run took 0.24 to 0.33 s.

**Tests.** `TestReadsContinueDuringRoleChanges`, `TestScopeHasTheNamesOfCatalogsFromItsFirstObject`.

**Cost.** During a series, changes of roles and databases wait for one capture about four times a second.

**What remains.** A role that is no superuser cannot take the locks. Replicas then go stale until the series pauses.
From PostgreSQL 17, `pg_maintain` suffices (`TestCaptureWithoutSuperuserDelaysRoleChanges`). Publishing without the locks was rejected: rows that commit between the capture's
snapshot and its commit would be readable by a role that was revoked before them.
