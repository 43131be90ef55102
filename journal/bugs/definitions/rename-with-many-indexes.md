# A rename stalled apply if many indexes named the object

Found by an independent tester (a model).

**Symptom.** With 730 partitions of 4 partial indexes, renaming an enum type stopped reads for 22 s.

**Cause.** The store created a probe table for each index.

**Fix.** Indexes with equal text, bindings and table columns share one probe.

**Test.** `TestRenameParsesEqualIndexTextsOnce` fails without the fix.

**Limits and cost.** Each index costs a query for its table's columns. Distinct indexes still need a probe each.
