# Continuous role changes blocked all reads

**Found by** an independent tester (a model). While two sessions altered a role for 25 s, a replica on wal answered no read, even with `max_staleness = off`.

**Causes.** A replica publishes only after a capture that includes the last role change, and there always was a later one. Meanwhile it also withheld its newest snapshot.

**Fix.** That snapshot stays readable, since [additions](additions-on-old-snapshots.md) now keep it from later privileges. After 250 ms of a series, a capture locks the catalogs of roles,
so that none changes before it commits, and tells replicas that it is complete.

**Failed attempt.** That alone left a gap of 21.8 s at about 2,000 changes a second, and 3.2 s at 500, because a replica applies each mark as a schema change. The decoder now
logs one mark for each capture during a series, and the relay captures at the heartbeat's pace. The longest gap was then 120 ms.

**Test.** `TestReadsContinueDuringRoleChanges`.

**Cost.** During a series, changes of roles and databases wait for one capture about four times a second.

**What remains.** A role that is no superuser cannot take the locks. Replicas then go stale until the series pauses.
From PostgreSQL 17, `pg_maintain` suffices (`TestCaptureWithoutSuperuserDelaysRoleChanges`). Publishing without the locks was rejected: rows that commit between the capture's
snapshot and its commit would be readable by a role that was revoked before them.
