# A restored primary went unnoticed

An independent tester (a model) restored the primary from a disk copy that lacked less than a second, or promoted it after the restore.
Replicas kept the lost commits and skipped new ones, as fresh and for good.

**Cause.** Both checks used hints that were up to a second old: the relay's watermark, which also ended at a new timeline, and the replica's saved heartbeat.

**Fix.** Each commit in the log and in `slipstream.progress` has the timestamp of its WAL record, since positions and transaction ids repeat after a restore.
A source finds the log's last commit on the primary before it delivers another, and a relay finds a subscriber's last commit in its log.
The WAL decoder saves a checkpoint only after a later commit, so that it always reads the last one again. A seed, which ends at no commit, saves a heartbeat that follows its snapshot.

**A trap.** Relays do not log exactly the same commits: a stream that was wholly rolled back, and an undescribed catalog write on wal, can be missing from another relay.
A check of those would seed replicas at a change of relay. The first fix gave them no time, which [left a gap](restore-after-optional-commit.md).

**Tests.** `TestRestoredPrimaryIsNoticedByTheLastCommit`, `TestBothSourcesCompareTheTimeOfTheLastCommit`, `TestStreamWithoutChangesIsOptional`.

**Cost.** The log has version 2, with 8 more bytes for each commit before compression, and a relay refuses subscribers of earlier releases.
pgoutput decodes one commit again at a reconnection. The WAL decoder's slot advances one heartbeat later.
