# An imported snapshot was that of another replica

**Found by** the independent tests of 4bb018a: `imported-snapshot-is-that-of-another-replica`.

**How it showed.** `SET TRANSACTION SNAPSHOT` succeeded with another exporter's snapshot.

**Cause.** An identifier is three counters of its store, and the router offers it to each replica.

**Fix.** On a replica `pg_export_snapshot()` appends the store's start time in microseconds, and an import checks it.

**Test.** `TestRequestsOnReplicas` (snapshot). The script now stops in its set-up, which waits for two replicas to export equal identifiers.

**A bug of this fix.** The replacement is in PL/pgSQL, which takes a new snapshot under `READ COMMITTED`. So the replica's own exporter published a later snapshot than it had described, and tests on 14 and 15 got `25001`.
The exporter now calls the built-in function. Clients' transactions are `REPEATABLE READ`.
