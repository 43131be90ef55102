# Multirange types and range constructors had wrong names

Found by an independent tester (a model).

**Symptom.** A renamed multirange type kept its old name, and later tables with it were refused. A seed after the rename of a range type lacked its constructors.

**Cause.** These objects are internal to the range type, and were neither described nor audited. The store named them as `CREATE TYPE` does.

**Fix.** A range's description has the name and schema of each part, and the store renames its own. The audit compares the multirange's name. An upgraded replica asks for the missing fields.

**Test.** `TestRenamedRangeParts`, `TestUpgradeRepairsIncompleteDefinitions`.

**Cost.** Such a rename ends the running transactions of replicas, like that of any type.
