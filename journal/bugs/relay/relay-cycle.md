# Following relays followed each other for good

An independent tester (a model) gave two following relays the first relay and each other as upstreams. After the first started a new log,
they subscribed to each other, and their replica stayed stale.

**Cause.** A gap is final only if no relay accepts the subscriber, and a following relay counts as streaming while it is connected to any other.

**Fix.** A following relay that has received no commit for 5 s drops and refuses other relays. A path of relay ids in the handshake
would not suffice, because both can connect at the same time.

**Test.** `TestRelaysThatFollowEachOtherReturnToTheFirstRelay`.

**Cost.** In a chain of two or more following relays, a stall of the source for over 5 s makes the later ones reconnect and receive the open transactions again.
