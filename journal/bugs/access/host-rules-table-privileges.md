# The table of host rules kept default privileges

**Found by** an independent tester (a model), before any release had that table. After `ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES`, an ordinary role could add a trigger to
`information_schema.slipstream_host_rules`, which ran as the superuser, or lock it, which stopped heartbeats.

**Cause.** Set-up relied on row security, which covers neither `TRIGGER`, `TRUNCATE` nor `LOCK`, and revoked privileges only in schema `slipstream`.

**Fix.** Every set-up revokes all privileges of other roles on that table.

**Test.** `TestHostRulesTableHasNoDefaultPrivileges` failed without the fix.

**Cost.** None is known.
