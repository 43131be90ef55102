# Operator commands missed replicas that were not subscribed

An independent tester (a model) ran `default-staleness` through a relay during an outage of the primary, and it found no replica. Another saw `status` exit with 0 while a replica was seeding.

**Cause.** Commands found replicas among the relay's subscribers. A relay without a primary ends all subscriptions, and a seeding replica has none.

**Fix.** The relay lists every node with an authenticated connection, and for 15 s each that it could not serve. Remembering every former subscriber was rejected: a replica that was stopped on purpose would make `status` fail.

**Test.** `TestCommandsFindReplicasThatAreNotSubscribed`.

**Cost.** A replica that is stopped during an outage is reported as unreachable for 15 s.
