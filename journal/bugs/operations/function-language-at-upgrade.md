# DDL during a relay's upgrade made every replica seed

**Found by** an independent tester (a model), before any release had the defect.

**Symptom.** While the first relay was upgraded from 76adb19, the primary logged `could not capture CREATE INDEX: syntax error at or near "SELECT"`.

**Cause.** Four functions had changed from PL/pgSQL to SQL. A running query keeps the call handler of the old language, which then compiled the new body.

**Fix.** They are in PL/pgSQL again. A released function must keep its language.

**Test.** `TestRunningCallSurvivesUpgradeOfItsFunction` replaces each function between two fetches of a cursor. Without the fix, all four raise that error.

**Cost.** These wrappers cannot be inlined. That was not measured.
