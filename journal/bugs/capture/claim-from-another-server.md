# Teardown in a restored dump dropped a running relay's slot

**Found by** an independent tester (a model), who moved a database to a new server by dump, with a trial restore there.

**Symptom.** `teardown` in the trial copy dropped the live slot, and all replicas seeded.

**Cause.** A [slot's claim](../relay/slot-ownership.md) named a database by its OID alone. The trial copy had the old server's OID by chance, so it took the dump's claim for its own, and the old server's WAL position outranked the live claim.

**Fix.** The claim's key also has the system id, and teardown ignores the claims of other systems. Neither release writes claims, so no format of theirs changes.

**Cost.** None.

**Test.** `TestTeardownInACopyKeepsTheSlotsOfTheOriginal`.
