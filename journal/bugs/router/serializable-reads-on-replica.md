# SERIALIZABLE transactions committed an anomaly

Found by the independent tests of 4bb018a (`routed-serializable-transactions-commit-an-anomaly`). A `SERIALIZABLE READ ONLY` report ran on a replica as `REPEATABLE READ`,
so the primary did not know its reads, and committed two writers that it would have had to order around it.

**Cause.** The router read only the access mode of a `BEGIN`.

**Fix.** A transaction runs on the primary if its level is `SERIALIZABLE`, whether by its own statements or by the default of the session, the startup parameters, the role, the database or the server.
That includes a single `SELECT`. The [defaults come from the replica](../../decisions/router/transaction-boundaries.md).

**Test.** `TestTransactionBoundaries`: `changed_modes` and `default_level`.
