# ANALYZE hid the indexes of partitioned tables

Found by an independent tester (a model).

**Symptom.** `pg_dump` and `\d` omitted the key of a partitioned table once the replica had analyzed it.

**Cause.** The store's indexes of such a table are not live, so `ANALYZE` cleared `relhasindex`.

**Fix.** `ANALYZE` leaves the flag alone inside a transaction block, so the seed and both background tasks run it in one. A migration sets the flag again.

**Test.** `TestAnalyzeParentsKeepsIndexFlag`, `TestAnalysisKeepsIndexesOfPartitionedTable`, `TestSeedCopiesExtensionTablesFirstAndKeepsParentIndexes`.

**Cost.** The analysis keeps its locks on the partitions until it ends.
