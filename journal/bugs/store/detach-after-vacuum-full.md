# DETACH PARTITION or GRANT after VACUUM FULL copied an unchanged table

**Found by** an independent tester (a model), as a regression of [an earlier fix](../definitions/conversion-before-detach.md). The table had no TOAST table, and a column with a missing value and no default.
Replicas copied it if `DETACH PARTITION` followed `VACUUM FULL` before the next audit. On pgoutput, `REINDEX` and `GRANT` did the same.

**Cause.** Only the command IDs in the `pg_class` rows of the table and its indexes tell `VACUUM FULL` from a conversion. These commands overwrite all of them, and replicas then assume a conversion.

**Fix.** `DETACH PARTITION`, `GRANT` and `REVOKE` audit such columns of the tables that they name at `ddl_command_start`, while the command IDs are intact. No conversion is excused.

**Failed attempt.** Accepting the exact command ID with which `VACUUM FULL` writes the column's row also spared a table that was vacuumed twice. But it hid a conversion that followed six other statements of its transaction.
`TestAuditFindsAConversionOfAMissingValue` now has that case.

**Test.** `TestCommandsAfterVacuumFullOfAMissingValueCauseNoCopy` failed without the fix. On a cluster, three rounds of both sequences copied 3 tables with the wal source and 6 with pgoutput before the fix, and 0 and 1 after it.

**Cost.** These commands look up their words in `pg_class` once more.

**Still open.** Such a table is copied if a relay's audit first sees the `VACUUM FULL` while the second command is uncommitted (`TestKnownIssueAuditDuringOpenDetachAfterVacuumFullCausesCopy`), and on pgoutput after two rewrites between two audits.

[A later change](../capture/conversion-evidence.md) removed this fix, and the command IDs that it preserved.
