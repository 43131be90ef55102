# A second command hid a rewrite without event triggers

**Found by** an independent tester (a model). On pgoutput, replicas kept the old rows after `ALTER COLUMN TYPE ... USING` or `REFRESH` under `event_triggers = off`, if other DDL on the table preceded the next audit.

**Causes.** The audit required one writer for the column's row and an index's row, which `VACUUM FULL` and `REINDEX` replace. An ordinary command replaced the column's or the view's row, and described the new one as known.

**Fix.** Later writers of the indexes' rows count too. The event trigger's function is now `STABLE`, so it has the snapshot of the command's start. It adds each row's earlier version to the description,
and the replica audits that (`hiddenrewrite.go`). For a column with a missing value, a new OID of its default or of the TOAST table also shows a conversion, which narrows [an earlier gap](../access/cluster-then-grant.md).

| Option | Verdict |
|---|---|
| Copy whenever a described column's table has a new file | By reading, `VACUUM FULL` or `TRUNCATE` before an `ALTER TABLE` would cause a copy. |
| Compare the `xmin` of a row of the table | Not built. The audit would need the table's lock. |

**Tests.** `TestAuditFindsAConversionBeforeAnotherCommand` and `TestAuditFindsAConversionOfAMissingValue` fail without the fix.

**Mistake.** The first version kept its locks on the catalogs, so an open migration blocked `VACUUM FULL pg_class` (`TestOpenMigrationKeepsNoLockOnCatalogs`).

**Cost.** A few index lookups for each described column, which were not timed. Any other write of a column's row without event triggers causes a copy if `VACUUM FULL` follows before the audit.

[A later fix](../definitions/conversion-before-detach.md) names what is still open.
