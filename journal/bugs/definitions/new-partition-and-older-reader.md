# A new partition ended an older transaction that read its parent

**Found by** an independent tester (a model). After `CREATE TABLE ... PARTITION OF` or `INHERITS`, an open transaction's next query of the parent got `40001`.

**Cause.** The planner expands the parent by the newest catalog, and the new table's guard failed every snapshot that precedes it.

**Fix.** Such a snapshot sees none of the new table's rows, so the scan is right. The guard of a table that gets its parent in the creating transaction now admits it.
The table's name becomes an [addition](../access/additions-on-old-snapshots.md), so a direct read still gets `40001`.

**Exceptions.** Beside a default partition, the new bounds would prune rows that the snapshot has there. A file from a shadow table can have older rows. A table that is not ready
keeps its strict guard, because the older snapshot's cached plan would serve a newer one. These still give `40001`, as does attaching a table of an earlier transaction.

**Test.** `TestChangesEndOnlyTheReadersThatCanUseThem`.

**Cost.** Two more queries in apply for each new partition.
