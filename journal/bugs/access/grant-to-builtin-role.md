# A grant to a built-in role applied to an older snapshot

**Found by** an independent tester (a model), in [additions-on-old-snapshots](additions-on-old-snapshots.md). One commit redacted a value and granted `SELECT`
to `pg_database_owner` or `pg_write_all_data`. A member's open transaction read the old value.

**Cause.** `list_gaining_roles` followed only `pg_auth_members`. The database's owner has no row there, and the members of a withheld built-in role belong to its proxy.

**Fix.** The search also starts at the database's owner and at the grantees' proxies.

**Test.** Two more steps of `TestOlderSnapshotsCannotUseAdditions`.

**Cost.** Those readers get `40001`, as after any other grant.
