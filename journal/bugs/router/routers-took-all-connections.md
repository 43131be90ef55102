# Two routers could take all connections of the primary

**Found by** a design review of 4bb018a, from the defaults and `docs/fleet.md`.

**Cause.** Each router took half of `max_connections`, and never closed an idle connection to the primary.

**Fix.** The default is a quarter. Connections that have been idle for a minute are closed, down to a quarter of the pool. Closing all would lose `currval` for an interactive session of a quiet router.
A session that had called `currval` or `lastval` kept its connection for good, so 25 of them would have blocked the smaller pool. It now keeps it for 1 s after a write, and its backend is closed last.

**Tests.** `TestDefaultPoolLeavesConnectionsOfPrimary`, `TestUnusedPrimaryConnectionsAreClosed`, `TestBackendOfSequenceReaderIsClosedLast` and `TestStateOnPrimary` (sequences).
