# pg_restore --role stopped replication for good

**Found by** an independent tester (a model). After a superuser's `pg_restore --clean --no-owner --role=app`, no relay could repair the primary.

**Cause.** The event trigger removes Slipstream's objects before a privileged restore creates them again, and it tested the session's user. The ordinary role then
created schema `slipstream`, which set-up refuses. A restore by that role into a new database had the same result.

**Fix.** The event trigger tests the role of `SET ROLE`, so the objects stay, and replicas follow the restore without a seed. If another role's schema has Slipstream's objects,
set-up drops and creates them. It trusts none of them, and still refuses a schema that has anything else.

**Test.** `TestReplicasRecoverFromRestoreAsOrdinaryRole`.

**Cost.** None.
