# On pgoutput, a revoked role read rows that were written later

**Found by** an independent tester (a model). A role read the row that had committed with the revocation of its membership, in 10 of 10 rounds. A second tester found that after
`CREATE TABLE` and `REASSIGN OWNED ... TO postgres` in one transaction, the former owner read the table until the next audit.

**Causes.** pgoutput shows no role change, and the relay polled for them only before each heartbeat. `pg_shdepend`, which the poll hashes, has no row for a built-in role's objects.

**Fix.** Before the relay logs a commit with rows, it needs a snapshot of the primary that sees that commit (`rolecheck.go`). If the roles differ from the previous snapshot's, or
cannot be read, it marks the commit as the WAL source would, and replicas publish nothing until the capture. The poll also hashes the row versions of built-in roles' objects.

**Failed attempt.** Comparing consecutive snapshots was not enough. A `GRANT` that the poll had captured, and its `REVOKE`, restored the earlier hash. Each capture now invalidates it.

**Tests.** `TestRoleChangesKeepCommitOrderOnPgoutput`, `TestReassignmentInTheCreatingTransaction`.

**Cost.** While rows are written, a pgoutput relay queries the primary up to 100 times a second, and a commit waits up to 10 ms for that, or 100 ms if the query is slow.
Each heartbeat reads `pg_class` and `pg_proc`. Throughput was not measured.

**What remains.** A `REASSIGN OWNED` after which the role owns something again by the next check arrives with the next heartbeat.

[A later change](../../decisions/capture/probe-before-commit.md) replaces this check.
