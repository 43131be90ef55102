# A replica described itself to the primary's clients

Found by the independent tests of 4bb018a, by a review of the design, and for the version by a later test of clients.

| Script | Symptom |
|---|---|
| `routed-dump-omits-unlogged-rows` | `pg_is_in_recovery()` was true, so `pg_dump` left out unlogged tables and exited with 0. |
| `routed-describe-shows-empty-definitions` | psql read an OID on the primary, and `pg_get_viewdef` of it ran on a replica. |
| `routed-function-edit-destroys-its-body` | `\ef` showed a replica's placeholder, and saving it replaced the function. |
| `jdbc-column-metadata-is-wrong-and-update-row-fails`, `routed-jdbc-result-metadata-is-wrong` | A RowDescription had the store's table OIDs, which JDBC looked up on the primary. |
| `set-default-tablespace-is-refused`, `parallel-restore-through-router-leaves-tables-empty` | A replica's error for a `SET` reached the client. |
| `routed-catalog-queries-fail-with-newer-store` | psql chose its catalog queries by the store's `server_version`. |

**Cause.** Only a query that named a catalog went to the primary.

**Fix.** The [allowlist](../../decisions/router/replica-allowlist.md) sends there whatever reads catalogs, OIDs or the server's parameters, and the router repeats a failed analysis or `SET` there.
Outside a `READ ONLY` transaction, the gateway puts the primary's table OIDs and attribute numbers into descriptions. It reads them once for each table and schema change.
If the major versions differ, the login reports the primary's.

The first query for the attribute numbers sorted by its own result column, which PostgreSQL had named `attnum`. Only a table with a dropped column showed it.

Inside a `READ ONLY` transaction, OIDs are still the replica's. Moving it at its first catalog query would turn a driver's lookup of a type into `40001` whenever the transaction's earlier rows have changed.

**Test.** `TestReplicaAllowlist`: `statements_of_the_primary`, `origins_of_columns` and `local_errors`; `TestRouterGetsMajorVersionOfPrimary`; `TestLimitsOfRouterWithPrimary`.
