# Refused catalogs failed the description of an ordinary table

**Found by** the independent test of the [refusal of catalogs that lack an object](../../decisions/gateway/undescribed-objects.md), before its release.

**Symptom.** While the primary had an event trigger or a subscription, every read of `pg_seclabels` gave `55000`. pgAdmin reads that view for each table. 4bb018a answered as a standby does.

**Cause.** A guard acts when the planner opens its catalog, and the view has a branch for `pg_event_trigger` and one for `pg_subscription`.

**Fix.** A store has no labels of those objects, so its view reads empty relations in their place. The catalogs themselves stay refused.

**Still open.** Clients also join `pg_foreign_table`, `pg_foreign_server` and `pg_default_acl` in their own queries of tables and schemas.
Removing those guards would make `\des` and `\ddp` silently empty again, and a guard cannot tell which rows a query needs.
The fix is to give the store those rows. It was not built: PostgreSQL would apply rows of `pg_default_acl` to the objects that apply creates, and `dblink` would use a server without its user mappings.

**Test.** `TestDescriptionOfATableBesideUnreplicatedObjects`, which has the open cases as expected failures.
