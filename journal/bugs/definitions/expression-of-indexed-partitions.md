# SET EXPRESSION on an indexed column of a partitioned table forced a seed

**Found by** an independent tester (a model).

**Symptom.** Every replica seeded, after `cannot drop index ... because index ... requires it`.

**Cause.** The store's indexes of a partitioned table are for display only. `SET EXPRESSION` rebuilt them as live ones, with attached indexes on the partitions.
The same command on a partition could then not rebuild its index.

**Fix.** Those indexes are dropped first and created again afterwards, as for `ALTER COLUMN TYPE`.

**Test.** `TestReplacedExpressionOfIndexedPartitions`.

**Cost.** The indexes that only the replica has are built again too.
