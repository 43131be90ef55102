# `durable_lsn` fell to 0/0 after a crash

An independent tester (a model) saw a serving replica with a store in memory report `0/0` for 0.7 to 3 s after a kill. The documents admitted it.

**Cause.** After a crash the durable position waited for a new image, and until then counted only images of the present process.

**Fix.** The previous image and its log stay on disk until that image exists, so the end of that log is reported meanwhile.

**Test.** `TestDurablePositionDoesNotWaitForAnImageAfterACrash`.

**Cost.** None.
