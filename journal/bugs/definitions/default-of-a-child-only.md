# Dropping a default that only a partition had, while adding a column, caused a seed

**Found by** an independent tester (a model), with a fuzzer. `ALTER TABLE parent ALTER c DROP DEFAULT, ADD d text` made every replica seed with "cannot add column to a partition". Both releases have the bug.
With a type change and `SET DEFAULT` in place of `ADD`, a partition or an inheritance child lacked its default in the replica's `pg_attrdef`.

**Cause.** `sql_drop` fires after all clauses have run, and described only the table that had lost a default or a constraint. So a store altered the child before its parent.

**Fix.** It also describes the table that the command names, if that is an ancestor of such a table.

**Test.** `TestCommandThatDropsOnlyAChildsDefaultNeedsNoSeed` showed both symptoms without the fix.

**Cost.** Such a command describes its tables twice, as it already did if the parent had the default.
