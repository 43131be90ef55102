# Rolled-back DDL during a deferral stalled apply

**Found by** reading the logs of chaos runs that had passed. In two of seven runs of `TestPromisesHoldWhenMemoryIsLost`, both on overloaded CPUs, the watchdog restarted apply, in one after a stall of 12 s.
The runs passed because a recovery was in progress and the machine's own stalls were not counted.

**Cause.** A stream counts as changing the catalog once it has received DDL, even if a savepoint rollback then undoes it. During a deferral the leader withdraws such a stream from its workers and divides its changes.
If nothing was left to defer, it returned early, and kept the withdrawn stream in the commit. It then waited for workers that the engine no longer scheduled.

**Fix.** The commit always drops a withdrawn stream, and its surviving rows join the leader's batch.

**Test.** `TestDeferredSchemaChanges` has two such transactions, with and without a surviving row. Before the fix the watchdog fired on both sources.
