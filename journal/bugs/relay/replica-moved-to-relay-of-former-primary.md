# A replica moved to the relay of a former primary

**Found by** the independent tests of 4bb018a: `replica-moves-to-relay-of-former-primary`.

**How it showed.** Its own relay reached the successor and disconnected it. It subscribed to the other relay, and served the former primary as fresh without limit.

**Cause.** A refusal had no timeline, and a running subscription was never compared with what the node had learned since.

**Fix.** Every hello, reply and refusal has the latest timeline, and a subscription ends at the first state of a relay that is behind it. Following relays keep timelines too, and a relay stops its heartbeats on a client's report ([design](../../decisions/relay/histories.md)).

**Test.** `TestFormerPrimaryThatKeepsRunning`.
