# `durable_lsn` is 0/0 for a moment after a restart

**Found by** an independent tester (a model), who polled `/status` across restarts. The value was `0/0` during `starting`, then briefly in `stale`, and once in `serving` after a change from disk to memory. No data is lost.

**Cause.** A new process has no durable position until its first flush.

**Open.** No fix was built. These were rejected by reading:

- *Report the durable mark meanwhile.* The mark is not synced, so after a power loss it is an older position. That is a real decrease, whereas `0/0` means unknown.
- *Sync the mark too.* It adds five syncs a second, and the replica would report a position, and be listed as a peer for seeds, before it has checked its store.
- *Stay in `starting` until the first flush.* The value would still be `0/0`, and the state would contradict a replica that serves reads.

**Test.** `TestDurablePositionDoesNotDecreaseAtARestart`, expected to fail.
