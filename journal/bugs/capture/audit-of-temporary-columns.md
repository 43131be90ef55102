# Temporary tables delayed heartbeats

Found by an independent tester (a model).

**Symptom.** With 200,000 temporary columns and an older open transaction, audits took 4 s and reads were refused.

**Cause.** Each audit looked up the schema of every recent column.

**Fix.** It first excludes temporary relations as a set.

**Test.** `TestAuditLooksUpNoColumnOfATemporaryTable` fails without the fix.

**Limits and cost.** Audits longer than the heartbeat's timeout of 3 s still prevented heartbeats, until [a later fix](slow-audit-blocks-heartbeats.md).
