# Later commands hid a conversion, and audits skipped four catalogs

**Symptom.** On pgoutput, replicas kept the old rows after `ALTER COLUMN TYPE ... USING` without event triggers. Each earlier fix had added an excuse or an exception.
Reading the rule for what it assumed gave these cases, and a test of each failed.

| Case | Cause | Fix |
|---|---|---|
| A third command, even a rolled-back one, after an ordinary one and the conversion in one transaction | An update overwrites `cmin`. | A row version is its `xmin` and `ctid`. |
| The ordinary command ran in a savepoint; release 76adb19 described the column | Excuses for the descriptions of earlier releases | They are gone. A row that an audit has seen needs no excuse. |
| A second command without event triggers, then an ordinary one | The trigger required the indexes' rows to be newer than the column's. | One rule for triggers and audits: all those rows are newer than the previous audit. |
| A column with a missing value, then `SET DEFAULT` and `DROP DEFAULT`, or `REASSIGN OWNED` | Any later write with a high command ID passed for `VACUUM FULL`. | The rewrite must have exactly the command ID of a transaction's first command, and nothing else may differ. |
| The command's snapshot lacked the version that it replaced | The trigger then sent no evidence. | The new version stands for the unknown one. |
| A capture of `REASSIGN OWNED` committed during the audit | Replicas ignore an audit that is older than a description, and no later audit repeated the rows. This hid any other difference too. | The audit starts again under the lock of `capture_state`. |

**Unaudited catalogs.** Probes and audits now read `pg_aggregate`, `pg_attrdef`, `pg_description` and all of `pg_index`. A changed aggregate or generation expression causes a seed. Defaults and comments follow in place,
because they need no lock. Deparsing an index does, so a replica requests those. Dropping an unlisted index at once would be wrong, since `REINDEX CONCURRENTLY` changes OIDs.

A domain's new `CHECK` constraint was audited but ignored, because the replica looked for its parent among the relations. Casts then accepted values that the primary rejects. It now causes a seed.

**Cost.** A table without a TOAST table is copied needlessly if it has a column with a missing value and no default, and `CLUSTER` is not the first command of its transaction, or a command waits for its `VACUUM FULL`.
So is one that release 76adb19 described, once, if it has a column privilege and `REASSIGN OWNED` follows a rewrite.

**The last excuse.** For such a column, take a conversion, and then a transaction with `CLUSTER` and a command that writes the column's row unchanged, all without event triggers and between two audits.
Its last command gets the ID with which `CLUSTER` would have cleared the missing value, so the catalogs equal those after `CLUSTER` alone (`TestAuditFindsAConversionBeforeClusterAndAnUnchangedColumnRow`).
So the excuse now holds only while every relay uses the WAL source, which reports each conversion. On pgoutput, the first `VACUUM FULL` or `CLUSTER` of such a table causes a copy.
That deleted the command IDs, and the audit before `GRANT` and `DETACH PARTITION` that preserved them.
A description from before this change has no hash of its generation expression, so a direct write to that is not found.
