# A REVOKE showed before the membership that replaced it

Found by an independent tester (a model). One transaction moved privileges from a role to its new group. For a moment the role got `42P01`, a false `has_table_privilege`, or `42501` from `PREPARE`.

**Cause.** The store commits the `REVOKE` before a relay has captured the membership. The gateway covered only `42501` in a query with a snapshot.

**Fix.** Apply records the names on which roles lose a privilege. If snapshots are suspended before the next one, readers of those names conflict, so a first query runs again. An analysis waits for the next snapshot, for up to `wait_timeout`. One that has already passed that wait when the suspension begins can still fail.

That was not enough on pgoutput, where a relay compared the roles only for commits with rows, so that replicas published the `REVOKE` alone. A `GRANT` or `REVOKE` now gets that check too, with its delay and its audit.

**Tests.** `TestPrivilegeChangeWithoutRowsIsChecked`, `TestRevocationWaitsForTheRestOfItsCommit`.

**Cost.** A `REVOKE` costs apply the same lookups as a `GRANT`. Beside a role change, it gives older transactions `40001` instead of `42501`.
