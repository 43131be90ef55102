# An append-only table was never published without a superuser

**Found by** an independent tester (a model). A table's owner had only `SELECT` and `INSERT`. Replicas still refused it after that owner was granted to Slipstream's role.

**Cause.** A relay excludes writers before it publishes a table. `LOCK TABLE` needs `UPDATE`, `DELETE`, `TRUNCATE` or `MAINTAIN` for that, so it deferred the table again.

**Fix.** Without those, it takes the same lock by `ALTER TABLE ... ENABLE TRIGGER USER`, and rolls that back if it has changed a trigger.

**Test.** `TestAppendOnlyTableIsPublishedWithoutSuperuser` failed without the fix.

**Cost.** That lock scans `pg_trigger`.

**Remains.** Such a table stays refused if one of its triggers is disabled, or enabled with `ALWAYS` or `REPLICA`.
