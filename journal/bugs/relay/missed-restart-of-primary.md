# A relay missed a restart of the primary

**Found by** the independent tests of 4bb018a: `routed-writes-fail-after-relay-misses-restart-of-primary`.

**How it showed.** The primary restarted while the relay reconnected. Afterwards each routed read after a write failed, and each write after a read.

**Cause.** The relay read the start time once, before it opened the stream.

**Fix.** It reads the run again once the stream has started, and every 3 s.

**Test.** `TestStreamOfARestartedPrimaryIsNotTakenForTheEarlierRun`.
