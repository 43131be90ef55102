# A running relay's slot was dropped or taken

An independent tester (a model) ran `teardown` in a restored dump on the same server, which dropped the production relay's slot. A second relay
at the former path of a moved one took its slot: 19 new logs and 5 seeds in 30 s.

**Cause.** A physical slot has no database, and `teardown` trusted rows that a dump copies. A relay without a log took any slot with its id, even one in use.

**Fix.** A relay claims its slot with a row that names its database's OID and the WAL position. `teardown` leaves a slot whose latest claim is another database's.
For relays of earlier releases, the higher watermark and then the older database decide. The claim is a row of `slipstream.watermark`, because such a relay takes a new table for an alteration.
Before a relay takes over an active slot, it watches it. If status updates or heartbeats continue, it derives another id.

**Tests.** `TestTeardownInACopyKeepsTheSlotsOfTheOriginal`, `TestSecondRelayWithTheSameIDGetsItsOwnSlot`.

**Cost.** A relay with an empty disk waits up to 10 s if its predecessor's walsender still exists. The slot of a stopped relay with the same id is still taken over, as a replaced disk requires.
