# pg_roles.rolconfig differed from the primary's

Found by an independent tester (a model). It was NULL for a role without `LOGIN`, and had the database's settings for the others. PostgREST reads its roles' timeouts there.

**Cause.** The store's `pg_db_role_setting` holds what each login is to get, and nothing else.

**Fix.** A role's description has its settings also without `LOGIN`, and says which of them are its own. `pg_roles` and `pg_shadow` show those.

**Not chosen.** A second copy of the settings would double what one role can add to a payload.

**Test.** `TestRoleFactsAndNarrowPrivilegesMatchThePrimary`.

**Cost.** The settings of such roles count toward the limit of 32 MiB.

**What remains.** `pg_db_role_setting` itself still shows the merged settings.
