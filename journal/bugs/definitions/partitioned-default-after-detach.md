# A partitioned default partition was copied after a detach

Found by an independent tester (a model). After `DETACH PARTITION`, the store rejected the first row of that range in the default partition, and copied the table.

**Cause.** PostgreSQL invalidates the cached constraint of the default partition, but not those of its own partitions. Apply's sessions live long, and kept the old one.

**Fix.** Before a partition is detached or dropped, the store updates the `pg_class` rows of those descendants, which invalidates them.

**Test.** `TestPartitionedDefaultAcceptsRowsOfARemovedPartition`.

**Cost.** One statement for each dropped table or link.
