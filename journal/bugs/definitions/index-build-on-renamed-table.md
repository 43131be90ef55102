# A background build ran on the table that had taken the name

Found by an independent tester (a model).

**Symptom.** After `CREATE INDEX` and an exchange of two tables' names, the index was missing permanently.

**Cause.** `CREATE INDEX` resolves the name again after its lock wait. The immediate second attempt failed on the name of the first build, which counted as a permanent failure.

**Fix.** There is no immediate second attempt. The next search drops the misplaced build and starts again.

**Test.** `TestIndexBuildBesideExchangeOfTableNames`.

**Cost.** The misplaced build is still wasted work.
