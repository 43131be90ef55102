# One slow connection made a seed start over

**Found by** a developer (a model): after a pause of the machine, tests counted two seeds where they expected one.

**Cause.** A seed or table copy opens connections to its source in each phase. One that exceeded the connect timeout of 5 s failed the whole scan,
although its snapshot was intact and its open sessions wait 15 s for an answer.

**Fix.** A scan repeats an attempt that has timed out, for up to 15 s. Its first connection to a peer keeps one attempt, so an unreachable peer delays the choice of the primary no longer than before.

**Cost.** A scan reports a silent primary after 15 s instead of 5 s.

**Test.** `TestSeedContinuesAfterAConnectTimeout` and `TestPeerSnapshotSurvivesAConnectTimeout`.
