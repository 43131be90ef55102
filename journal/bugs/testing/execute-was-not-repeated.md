# EXECUTE of computed SQL was never repeated

Found by an independent tester (a model). An autocommit `EXECUTE` that called a function with dynamic SQL got `40001` at 27 of 28 table swaps. No release had this bug.

**Cause.** The keyword of its own `PREPARE` counted as a command that the computed SQL might run, which is a lasting effect.

**Fix.** `FindPreparedCommands` leaves out one occurrence of that word.

**Test.** `TestExecuteOfComputedSQLIsRepeated`.

**Cost.** None.
