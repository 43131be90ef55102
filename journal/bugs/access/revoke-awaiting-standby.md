# A REVOKE that awaited a synchronous standby was reordered

**Found by** an independent tester (a model). On `pgoutput`, a `REVOKE` of a membership and a later `INSERT` both waited for the standby. The revoked role read the new row on a replica.

**Cause.** `ReadRoleSnapshot` checked the locks of only the decoded transaction. One that changes only roles is never decoded, and is invisible while it waits.

**Fix.** If the decoded transaction is invisible, the roles also count as unknown while any writer of a role catalog waits for a standby.

**Test.** `TestRolesAreUnknownWhileRevokeAwaitsStandby`.

**Cost.** While a role change and another commit both await the standby, replicas on `pgoutput` publish nothing, and become stale if it does not return.

**What remains.** Without `pg_read_all_stats`, Slipstream's role sees the waits of only those roles whose privileges it has.
The capture waits for the decoded transaction alone; PostgreSQL wakes the earlier one first, but does not order their visibility.

[A later change](../../decisions/capture/probe-before-commit.md) replaces this check.
