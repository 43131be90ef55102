# resync of several tables failed beside any partition

**Found by** an independent tester (a model). `resync` of a partitioned table, or of two tables, gave SQLSTATE 21000. Neither release has this bug.

**Cause.** The fix that announces a partition's copy compared `pg_inherits` with the requested tables by `=` instead of `IN`. The test with three tables passed, because its `pg_inherits` was empty.

**Fix.** `IN`, at no cost. **Test.** `TestResyncRepairsSeveralPartitions`.
