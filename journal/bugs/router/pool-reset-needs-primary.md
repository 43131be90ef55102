# The reset query of a pool needed the primary

Found by a test of clients (`asyncpg-pool-reads-fail-during-outage-of-primary`). asyncpg calls `pg_advisory_unlock_all()` whenever it releases a connection, so each pooled read failed after 5 s while the primary was down.

**Cause.** The function was listed with those that take locks. `DISCARD ALL` also required the primary once the session had used it.

**Fix.** The function runs on a replica: a session that holds such a lock is pinned to the primary anyway. `DISCARD ALL` uses the primary only if that is reachable, and no longer counts as a write of the role.

**Test.** `TestReplicaAllowlist/ordinary_reads`, `TestLimitsOfRouterWithPrimary/outage`.
