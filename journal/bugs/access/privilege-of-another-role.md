# A privilege of one role ended the transactions of a pool's other roles

Found by an independent tester (a model). A pool's transaction ran under `SET LOCAL ROLE tenant_a`. A `GRANT` to `tenant_b`, and on pgoutput a `REVOKE` from it, gave it `40001`.

**Causes.** The gateway knew only that a session had set some role, and so assumed every role that its login could set. A `REVOKE` counted during any suspension of snapshots,
and on pgoutput each one causes a suspension for the audit.

**Fix.** After a statement that can change the role, the gateway asks the backend for the role's OID together with the next query. A grant affects a transaction if one of its queries has started
with a gaining role. A `REVOKE` counts only if the suspension is for role changes. A function with a `SET role` clause now counts like a `SECURITY DEFINER` one.

**Not chosen.** Comparing the names in `SET ROLE`: a rollback restores an earlier role, and a role can be renamed.

**A wrong guess.** The first version still ended those readers, because the gaining roles include a login that is only a `NOINHERIT` member.

**Test.** `TestPrivilegeOfAnotherRoleOfTheLoginEndsNoReader`.

**Cost.** One more function call, without a round trip, after each transaction that changes settings in a session that may have set its role. That was not measured.

**What remains.** In a transaction whose own queries may assign the role, as any function with `SET` or `EXECUTE` may, a `GRANT` to each role of the login still counts.
