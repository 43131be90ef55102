# Replicas refused their primary after a relay's start with a clone's DSN

**Found by** an independent tester (a model). A relay ran once against a promoted clone. After it was corrected and emptied, its replicas still refused it.

**Cause.** They kept the clone's timeline [as long as the relay's address was configured](promoted-clone.md).

**Fix.** A relay that reports an earlier timeline no longer vouches for the later one. A replica forgets that if no other relay, host or stored data does.

**Test.** `TestRelayThatGoesBackNoLongerVouchesForItsTimeline`.

**Cost.** None.
