# A locked table blocked preflight and a new relay

**Found by** an independent tester (a model). On PostgreSQL 18, an open `TRUNCATE` or `ALTER TABLE` made `preflight`, a new relay and an upgraded one wait until its end.

**Cause.** The [check for a user's schema](../capture/users-objects-in-own-schema.md) read `pg_publication_tables`, which opens each published table.

**Fix.** It reads `pg_publication_rel`.

**Test.** `TestPreflightNeedsNoTableLock`.

**Cost.** None.
