# The test of a lost position read before the withdrawal

**Found by** an independent tester: `TestLostCommitsAreNotServedWhileNoSeedIsPossible` failed on a loaded machine with "the replica serves rows".

**Cause.** The test waited for the relay's error in the replica's status. The state `stale` shows it as soon as the subscription ends, but the supervisor withdraws the store only after apply has stopped.
A delay of 1 s in that stop reproduced the failure. Until the withdrawal, a read that accepts the snapshot's staleness still gets the lost commits, as it did before the relay answered.

**Fix.** The test also waits for the state `failed`, which the withdrawal sets. It passes with that delay.
