# Privilege functions applied a later grant to an older snapshot

**Found by** an independent tester (a model). A policy called `has_table_privilege`, or `pg_has_role` for another role. The primary redacted a row and then granted access. An open transaction read the unredacted row.

**Cause.** These functions read the newest catalog. A grant ended only the transactions that named its object, and a membership only those of its member.

**Fix.** A change of privileges, of an owner or of a role gives `40001` to the older transactions that can ask about it, in a query, a cursor or a definition.
Each call is marked with its class of object, and with its role, object and privilege where those are constants.

**A wrong turn.** The first fix compared only the roles, so a `GRANT` on any object ended these transactions, as another tester (a model) found. It also missed a query's own call for another role, and a cursor's.
A third tester (a model) got the unredacted row through `session_user` after `SET ROLE`, `has_type_privilege`, and a policy on `information_schema`. A definition that names an object of that schema now counts as a call on any table, function or schema, and one that names a view of types there as a call on any type.

**A standby** of PostgreSQL 18 raised no error. Under `READ COMMITTED` it showed the grant with the redacted row, and under `REPEATABLE READ` with the unredacted one.
A replica keeps one snapshot at both levels, so it cannot give the first answer.

**Not chosen.** Searching the store's views for the calls would read all of them for each `GRANT`. The gateway marks them when it loads a definition.

**Tests.** `TestPrivilegeFunctionsShowNoLaterChange`, `TestPrivilegeCallsOfAQueryShowNoLaterChange`, `TestIndirectPrivilegeChecksShowNoLaterChange`.

**Cost.** Up to three more queries in apply for each set of grantees. A call whose object is a column or a parameter conflicts with a change of that privilege on any object of its class.

**Remains.** Other lookups in the newest catalog, such as `to_regclass` and `row_security_active`, show a later change. The third test expects that of `to_regclass`.
