# A lossy failover made a wal relay discard its log

Found by an independent tester (a model). A failover lost commits that the relay had decoded. The relay rewound its log to the fork and then discarded it,
so a replica before the fork seeded.

The WAL decoder kept only its latest checkpoint, which was after the fork.

Before it replaces a checkpoint, it now keeps a hard link to it, in nine generations of doubling age. If a new timeline makes the latest checkpoint unusable, the decoder
resumes from the newest generation in the primary's history. As before, the log is discarded if the promoted server lacks the WAL from there.

Test: `TestReplicaBeforeTheForkOfALossyFailoverNeedsNoSeed`. Cost: the disk space of nine checkpoints, and no further writes of their content.

Each generation is replaced after at most 256 checkpoints, so a fork that is more than about four minutes old may find none.
