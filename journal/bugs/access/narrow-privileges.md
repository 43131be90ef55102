# ADMIN OPTION and privileges on system columns and parameters were missing

Found by developers (models), who had listed them as known issues. A replica denied what they allow, and the `has_..._privilege` functions said false.

**Cause.** None of them was described.

**Fix.** A membership has its `ADMIN OPTION`, a relation the privileges on its system columns, and the database those on parameters. The store grants them.

**Test.** `TestRoleFactsAndNarrowPrivilegesMatchThePrimary`.

**Cost.** On the primary, one lookup for each described relation, and a read of `pg_parameter_acl` before each heartbeat. Neither was measured.

**What remains.** A privilege on a parameter arrives with the next heartbeat, not in commit order. Developer options, paths and preloaded libraries are withheld, because they can load code or hide damage.
A grant on a system column from before the upgrade arrives when it is repeated.
