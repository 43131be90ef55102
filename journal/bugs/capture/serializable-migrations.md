# Overlapping SERIALIZABLE migrations failed, or made replicas seed

**Found by** the independent tests of 4bb018a: `concurrent-serializable-create-table-fails` and `serializable-migration-makes-replicas-seed`.
One of two transactions that each created a table failed with `40001`. If the error hit a payload's insert, capture swallowed it and reported a gap.

**Cause.** `emit_payload` deletes its row by `ctid`, and relied on its caller's planner settings. The calls at the commit lacked them. After a `VACUUM` the planner chose a sequential scan,
whose predicate lock on `schema_change` conflicts with every other migration's insert.

**Fix.** `emit_payload` and `set_replica_identity` force the scan by `ctid` themselves. A scan of the transaction's own row takes no predicate lock.

**Test.** `TestSerializableDDLTakesNoPredicateLockOnMessageTables` checks the locks after six kinds of command.
