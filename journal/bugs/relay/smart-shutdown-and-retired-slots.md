# Relays blocked a smart shutdown, and no node reported a retired relay's slot

**Found by** earlier work, which documented both.

**Cause.** A smart shutdown waits for every ordinary session, and a relay never closed its own. Each relay measured only its own slot.

**Fix.** When only Slipstream's sessions are left, a relay reads the server's status from `postmaster.pid`. If that is `stopping`, it terminates them.
Relays also list the inactive slots of other relays, for `status`, a metric and an alert.

| Rejected | Why |
|---|---|
| Leaving when the shutdown begins | Users' sessions can commit for hours more, and replicas would be stale. |
| Probing with new connections | It needs no privilege, but opens one every few seconds on each idle primary. |
| Dropping an inactive slot | Its relay may only be stopped. `max_slot_wal_keep_size` bounds the WAL. |

**Test.** `TestRelayReportsUnusedSlotsAndAllowsASmartShutdown`.

**What remains.** The role must be able to execute `pg_read_file(text)`. A router's pooled sessions count as users'.
