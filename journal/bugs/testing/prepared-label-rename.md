# A prepared label rename blocked writers

An independent tester (a model) renamed an enum label and ran `PREPARE TRANSACTION`. Every write to the enum's tables then waited until `COMMIT PREPARED`.

**Cause.** Slipstream takes `SHARE` locks just before the commit, and a prepared transaction keeps its locks.

**Fix.** If the query contains `PREPARE TRANSACTION`, it takes no lock and marks the tables as busy. Releasing the lock early would be wrong, because later writers use the old label.

**Test.** `TestPreparedLabelRenameBlocksNoWriter`.

**Cost.** Replicas copy those tables after a prepared change of a type.
