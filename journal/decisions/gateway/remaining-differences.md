# Differences from a standby that stay open

Each is in `docs/known-issues.md`.

| Difference | Why it stays |
|---|---|
| Catalog facts such as a materialized view's `relkind` | PostgreSQL acts on those columns, and apply must write the table. Refusing `pg_class`, `pg_constraint` or `pg_publication` would refuse `\d` and every driver. Only catalogs that no tool reads for an ordinary table are refused. |
| A managed server's custom parameters | `pg_settings` and `SHOW ALL` omit them, so only `pg_file_settings` has their names. Refusing `current_setting(name, true)` for an unset name would refuse the usual policy on a tenant's setting. Asking the primary for each name at its first use was not built. |
| A sequence's options, `SET NOT NULL` or a view's trigger without event triggers | The probe would have to read further catalogs before each heartbeat. No row of a query depends on them. Not built. `REINDEX` changes no result. |
| An extension's hooks without evidence in the catalogs | What a C library does to a query cannot be derived from the catalogs. [The other options](../../bugs/definitions/extensions-with-hooks.md) refuse ordinary databases. |
| An owner's code in a scan that may run no DDL | A test now reproduces [the race](../../bugs/access/scan-races.md). Refusing such scans would stop the seeds of a role that inherits from an owner without `SET`. `SHARE UPDATE EXCLUSIVE` would exclude `CREATE STATISTICS`, but also vacuum, users' DDL and the copy's other connections. |
| A lock of `pg_write_all_data` on Slipstream's tables | That role has its rights on every table, and no `REVOKE` or policy applies to `LOCK`. Ending its session would make a user's statement fail. Replicas go stale and refuse reads, so no answer is wrong. |
| Passwords and host rules that are newer than the position | They must stay out of the WAL, which every logical slot can read, so a relay reads the present ones. Such a login gets the decision of the primary or of a standby without lag. |

An edit of a configuration file that the primary has not loaded is no such difference. A new standby loads it too: `TestNewReplicaFollowsUnloadedEditsAsANewStandbyDoes` compares the two.
