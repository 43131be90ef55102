# A read-write transaction ran on a replica

Found by the independent tests of 4bb018a (`read-write-transaction-on-replica-drops-write`) and by a review of the design. After `BEGIN READ ONLY`, the request `COMMIT; BEGIN` stayed on the replica.
A handler hid the refused `INSERT`, and the commit succeeded without the row. So did `SET TRANSACTION READ WRITE`, and any `BEGIN` of a session that was pinned to a replica.

**Cause.** The router chose a server only for a request that began outside a transaction, and the gateway took every explicit transaction for a `READ ONLY` one.

**Fix.** The router [splits such a request](../../decisions/router/transaction-boundaries.md) after its `COMMIT`, and replays a transaction on the primary when it changes its mode.
The gateway refuses any other mode than `READ ONLY` from a router with a primary. A session that is pinned to a replica ends with `57P01` at its first write, so a pool replaces it; before, it got `25006` for ever.

**Test.** `TestTransactionBoundaries`: `statements_after_COMMIT`, `changed_modes` and `pinned_to_a_replica`.
