# Pruning skipped a refused partition

Found by an independent tester (a model). A lookup through a partitioned table returned no row and no error, after its hash key's composite type had gained an enum attribute, or with `AT TIME ZONE 'IST'` in its key.

**Cause.** The store evaluated the key differently, rejected the row, and refused only its partition. Pruning selected another partition, whose guard passed.

**Fix.** Whatever the reason for the violation, `check_guard` now refuses every ancestor of such a partition. That state is derived from the partition's reason, so it ends when the partition is ready, dropped or detached.
It begins before apply resumes, lasts through later copies, and is installed at each start for partitions that an earlier release has refused.

**Test.** `TestPartitionViolationRefusesAncestors`. The step at the start has no test.

**Cost.** Reads through the parent fail even if they need only intact partitions. Those stay readable by name.

**Still open**, by reading the code: while a partition is copied for another reason, its violation is unknown until the copy reaches the row.

## A partition whose rows have not been seen

A violation is unknown while a partition is copied, excluded or refused for another reason. So a partitioned table whose key depends on a library that differs, or on a time zone, keeps its guard,
and that guard fails while any partition below that key is not ready. Its ancestors do the same. Installing the guard at each change of a partition's state would have needed a hook in every transition.

**Test.** `TestParentIsRefusedWhileAPartitionIsUncheckedUnderOtherLibraries`. **Cost.** Each plan through such a table reads `slipstream.table_state`.
