# A function's write was acknowledged, but a replica had run it

Found by the independent tests of 4bb018a.

| Script | Symptom |
|---|---|
| `handler-hides-write-of-sql-standard-function` | A handler caught the replica's refusal of a `BEGIN ATOMIC` function's `INSERT`. |
| `function-with-conditional-write-runs-on-stale-replica` | `IF EXISTS (...) THEN UPDATE` did not find a row that the replica still lacked. |
| `function-that-inserts-into-identity-table-fails`, `function-that-upserts-into-partitioned-table-fails` | The store failed with `XX000` or `42P10` before its read-only check, so the call did not move. |

**Cause.** Two lists of words named what writes. A stored query tree has no words, the router's list was empty until its first export, and otherwise the router relied on the replica to fail.

**Fix.** An [allowlist](../../decisions/router/replica-allowlist.md) decides before the statement runs, for all its branches. Both lists are deleted.
For direct clients, the two planning errors become `25006`. `PREPARE` of an `INSERT` into a table with an identity column still fails on a replica, now with that code.

**Test.** `TestReplicaAllowlist`: `statements_of_the_primary`, `changed_definitions` and `writes_that_the_store_cannot_plan`.
