# A new partition that its transaction renamed read as empty

Found by an independent tester (a model). One transaction created a partition, filled it and renamed it. An older transaction counted
0 rows under the new name, without an error. No release has this bug.

A new child's guard admits older snapshots, so that its parent stays readable. Only its name makes them conflict, and the rename recorded no new one.

`addNames` now records the new name of every relation that its creating transaction renames.
The rename of a new schema had the same effect. `addRenamedSchemas` records its objects (`TestRenamesAndOwnerChangesEndOnlyAffectedReaders`).

Test: a step of `TestChangesEndOnlyTheReadersThatCanUseThem`. Cost: older transactions that use that word get 40001.
