# OWNER TO or SET SCHEMA after VACUUM FULL copied an unchanged table

**Found by** an independent tester (a model), on the kind of table of [the same bug for `DETACH PARTITION`](detach-after-vacuum-full.md).

**Cause.** Both commands overwrite the command IDs in the `pg_class` rows of the table and all its indexes, which alone tell `VACUUM FULL` from a conversion.

**Fix.** They audit the named tables at `ddl_command_start`, as a detach does. The cases that stay open for a detach apply to them too.

**Cost.** An `ALTER TABLE` with the word `OWNER` or `SCHEMA` looks up its words in `pg_class`.

**Test.** Two cases of `TestCommandsAfterVacuumFullOfAMissingValueCauseNoCopy` failed without the fix.

**Still open.** On an overloaded machine, a cluster with the wal source still copied 2 and 4 of 5 tables when the second command followed at once; the tester had measured 5 of 5 before the fix.
The likely cause, not confirmed, is a relay's audit during the uncommitted command (`TestKnownIssueAuditDuringOpenDetachAfterVacuumFullCausesCopy`).
