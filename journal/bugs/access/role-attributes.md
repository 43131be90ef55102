# Three attributes of roles were always false

Found by an independent tester (a model): `rolcreatedb`, `rolcreaterole` and `rolreplication`.

**Cause.** They were not described, because no read needs them.

**Fix.** They are described, and the store's `pg_roles` and `pg_shadow` take them from the description.

**Not chosen.** Setting them in `pg_authid`. `REPLICATION` lets a read-only transaction create a slot that retains the store's WAL. Before PostgreSQL 16, a function can leave read-only mode until the gateway
rolls it back, and `CREATEROLE` would then allow any membership. So `pg_authid` itself still shows false.

**Test.** `TestRoleFactsAndNarrowPrivilegesMatchThePrimary`. `TestRolesFollowThePrimary` now reads `pg_authid` to check that no role really has them.

**Cost.** An index lookup for each such value that is read.
