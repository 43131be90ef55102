# A slow row statement in a large batch stalled apply for up to 30 s

**Found by** the author of the [previous fix](row-limit-for-batches.md), which raised the limit of CPU time for batches of many commits.

**Cause.** Only the size of the inbox bounded a batch, so no limit could tell a long backlog from a statement that never ends.

**Fix.** A batch ends at an estimated second of work for each session, or at 320 rows whose cost has not been measured. The leader estimates the queued commits again after a slow batch or a schema change.
So every batch has the limit of 4 s again. A restart of apply forgets all measurements, so the batches after a cancellation start small.
A table that exceeds the limit now [keeps its catch-up](../seeding/copies-across-rejected-rows.md) if another one follows, and starts it only once the leader has passed the slow commit.

**Rejected.** Halving a cancelled batch: each attempt that contains the spin costs another 4 s.

**Tests.** `TestFirstBatchOfABacklogIsSmall` and `TestRowWorkIsCancelledAtItsLimit`, which replaces the test of the raised limit.

**Cost.** After a start or a schema change, each written table can cost one more batch, and the leader decodes the queued commits again. Throughput was not measured.

**Open.** One commit with several tables that each exceed the limit stalls apply for 4 s for each.
