# Pruning skipped a refused partition

Found by an independent tester (a model). A lookup through a partitioned table returned no row and no error, after its hash key's composite type had gained an enum attribute, or with `AT TIME ZONE 'IST'` in its key.

**Cause.** The store evaluated the key differently, rejected the row, and refused only its partition. Pruning selected another partition, whose guard passed.

**Fix.** Whatever the reason for the violation, `check_guard` now refuses every ancestor of such a partition. That state is derived from the partition's reason, so it ends when the partition is ready, dropped or detached.
It begins before apply resumes, lasts through later copies, and is installed at each start for partitions that an earlier release has refused.

**Test.** `TestPartitionViolationRefusesAncestors`. The step at the start has no test.

**Cost.** Reads through the parent fail even if they need only intact partitions. Those stay readable by name.

**Still open**, by reading the code: while a partition is copied for another reason, its violation is unknown until the copy reaches the row.
