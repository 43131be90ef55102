# A statistics expression that fails for one row stopped every seed

Found by an independent tester (a model). With `CREATE STATISTICS ON (total / quantity)` and one zero quantity, no seed and no copy
of that table ended, and a running replica built no further index in the background.

**Cause.** The seed, the copy, schema maintenance and the analysis of partitioned tables all took an error of `ANALYZE` for their own failure.

**Fix.** All four continue after an error that lies in the table's rows or objects. The table keeps its earlier statistics, or has
none, as on the primary, where its `ANALYZE` fails too. The store's log has the error.

**Failed attempt.** The first version took SQLSTATE 42501 for an unreadable file. An owner who may not call the expression's function gives it too.

**Test.** `TestFailingExpressionCostsOnlyItsIndexOrStatistics`.

**Cost.** None.
