# A session outlived the loss of its write

**Found by** the independent tests of 4bb018a: `session-survives-crash-that-lost-its-write`, `routed-session-loses-its-write-after-backend-crash`, `session-survives-lost-write-after-later-switchover` and `session-reads-backwards-after-restore-of-primary-and-replica`.

**How it showed.** An idle session read without its write, or read backwards, and got no `08007`.

**Cause.** Three holes in one check. Crash recovery keeps the start time. Across timelines only the fork counted. The same replica with an older seed passed for a proof, which an old disk also has.

**Fix.** A position counts only in its own run, or in one that lists how far it has kept that run ([design](../../decisions/relay/histories.md)).

**Test.** `TestSessionsFollowTheRunsOfThePrimary`, `TestSessionEndsWithoutAProofOfItsHistory`.
