# A member of pg_read_all_data could read the rules of pg_hba.conf

**Found by** an independent tester (a model). Such a role read the primary's rules, without their options, in the replica's table `slipstream.object`. A standby requires `EXECUTE` on `pg_hba_file_rules()`.

**Cause.** `pg_read_all_data` overrides the table's privileges.

**Fix.** The table and its TOAST table have a guard that the planner evaluates. It admits the primary's superusers and the roles that may call that function there, so Slipstream's role can still seed from a peer.
Row security would not have stopped a backup role with `BYPASSRLS`, nor `slipstream_reader`.

**A wrong turn.** The guard first refused `pg_roles` and `pg_user` too, which read that table; `TestRoleFactsAndNarrowPrivilegesMatchThePrimary` showed it. A `SECURITY DEFINER` function for them then showed every role's settings despite a `REVOKE` on those views, as a tester (a model) found. They now read a table that a trigger fills.

**Test.** `TestHostRulesAreHiddenFromReadingRoles`, which searches the tables and views of both servers for a rule, also as a member of `pg_monitor`.
By reading, Slipstream's other tables hold nothing that a standby hides from these roles: `pg_read_all_data` can read `pg_authid` and `pg_statistic` there too.

**Cost.** One function call for each plan on that table. Those roles can no longer read its other rows, so their `pg_dump` needs the documented `--exclude-schema=slipstream`.

**Remains.** On the primary, a member with `BYPASSRLS` reads the rules in `information_schema.slipstream_host_rules`; the same test expects that. A guard would not stop its `COPY`, for which no gateway plans a query.
If Slipstream's role is no superuser, [they are in schema `slipstream`](dump-by-owner.md), where every member can read them.

[A later change](../../decisions/access/secrets-outside-the-primary.md) removes the primary's table of rules.
