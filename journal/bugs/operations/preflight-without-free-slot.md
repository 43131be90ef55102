# preflight passed although relays used every slot

**Found by** an independent tester (a model). With two slots and two relays, `preflight` passed, and a third relay never streamed.

**Cause.** The check did not count Slipstream's own slots.

**Fix.** It is an error if every slot is permanent and either active or not Slipstream's. A relay with an empty disk can still take over its inactive slot.

**Test.** `TestPreflightCountsTheSlotsOfRunningRelays`.

**Cost.** None.
