# `durable_lsn` fell to 0/0 after a crash

An independent tester (a model) saw a serving replica with a store in memory report `0/0` for 0.7 to 3 s after a kill. The documents admitted it.

**Cause.** After a crash the durable position waited for a new image, and until then counted only images of the present process.

**Fix.** The previous image and its log stay on disk until that image exists, so the end of that log is reported meanwhile.

**Test.** `TestDurablePositionDoesNotWaitForAnImageAfterACrash`.

**Cost.** None.

## Before the first flush

Any restarted replica still reported `0/0` until its store had recovered. It now reports its durable mark meanwhile.

The mark was not synced, because an older one is still evidence of damage. But reporting an older one after a power loss would be a real decrease, which is worse than `0/0`.
So each flush that advances the position also calls `fdatasync` on those 16 bytes, at most five times a second. Trusting the mark only within one boot would have left the power loss open.

The mark had two side effects. It satisfied the tests' waits for a first flush, so those hide it until the first status. And a store that could not open was seeded from any peer, also one behind the
position that its process had just reported. The source of such a seed now has to reach the mark, or the end of the relay's log if that is earlier, because the mark names no history.

**Tests.** `TestDurablePositionDoesNotDecreaseAtARestart`, `TestSeedOfAStoreThatCannotOpenNeedsASourceThatHasPassedTheDurableMark`.
