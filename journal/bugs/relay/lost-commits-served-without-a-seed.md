# A replica served commits that it knew were lost

**Found by** the independent tests of 4bb018a: `replica-serves-history-that-it-knows-is-lost`.

**How it showed.** After a lossy failover its status named the lost position, but it could not reach the new primary, and served the lost rows under `max_staleness = '10min'`.

**Cause.** Only a seed withdrew the snapshot, and a replica keeps its store while no seed is possible.

**Fix.** A history error within the same database withdraws at once, and the file `lost-position` keeps it so until a relay accepts the position. A refusal whose fork proves the loss no longer waits up to 15 s for other relays. The store stays, because the relay can be a clone's.

**Test.** `TestLostCommitsAreNotServedWhileNoSeedIsPossible`.
