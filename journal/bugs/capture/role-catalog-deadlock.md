# The capture's locks made a user's write a deadlock victim

**Found by** an independent tester (a model). During a series of role changes, a transaction granted a membership and waited for a row of another, which then ran
`ALTER ROLE`. The first failed with `40P01`.

**Cause.** `capture_commits_with_locks` held `pg_authid` while it waited for `pg_auth_members`, which closed the cycle.

**Fix.** An attempt waits only for its first catalog, and takes the others with `NOWAIT`. The first one rotates, so that the capture can queue for whichever is busy.

**Test.** `TestCaptureWaitsForRoleCatalogWithoutHoldingAnother`.

**Cost.** Concurrent changes of several role catalogs can make the capture miss its locks more often. That was not measured.

**What remains.** A later lock wait of the capture, while it holds all four catalogs, could close a cycle too. That was not reproduced.
In three later attempts, a transaction locked `schema_change` and ran `ALTER ROLE` while the capture waited for that table. The capture's `lock_timeout` of 50 ms ended its wait each time, long before the user's deadlock check.
