# The primary's server settings

A primary with `TimeZone = Europe/Berlin` in its file gave a daily sum of 101, and its replica 1. Only `pg_db_role_setting` was captured.

## Reading them

| Option | Result |
|---|---|
| `pg_settings.reset_val` | A start-up parameter, or a setting of Slipstream's role or of the database, hides the server's value. Slipstream itself sent `DateStyle` and `search_path` at start-up. |
| `pg_file_settings` | It shows edits that were never loaded, lacks the command line (usual in containers), and needs a superuser. It is the only list of custom parameters. |
| Both (chosen) | Sessions use `SET`, so `reset_val` serves. The files and `postmaster.opts` cover hidden and custom parameters. |

The files are read only when `pg_conf_load_time()` has advanced, and the result is kept in a table. So an edit without a reload has no effect, a seed reads the value in its
snapshot, and a poll reads one row. What remains: at the first set-up, or after a reload that no relay saw, an unloaded edit counts.

*Wrong guess:* that `pg_conf_load_time()` is the server's. It is the session's, and an idle session reloads at its next statement. The relay's slower poll thus counted as a second reload and took later edits,
which failed a test in 1 run of 6. A new session inherits the server's time and values, so a relay reconnects after a reload, unless the primary refuses that.

`pg_settings.source` describes the present value, not `reset_val`. The function resets the parameters in a subtransaction to learn it. The database's owner controls
`search_path` for that moment, so the one statement in it is fully qualified.

## Giving them to readers

| Option | Result |
|---|---|
| Start-up parameters from the gateway | They override role settings, and never reach a running session. |
| Prepending them to each role's settings | No running sessions either. JDBC's `DateStyle=ISO` would take its field order from the store's file, and so lose `DMY`. |
| `ALTER SYSTEM` from the maintenance task | Up to 500 ms after the position is published; it needs a parser for `search_path`. |
| Apply rewrites `postgresql.conf` and waits for the reload (chosen) | PostgreSQL provides precedence, `RESET` and running sessions. |

Only the last was built. The file is not transactional. That is harmless, because a rolled-back change is applied again and each start rewrites the file before the first reader.
Role settings of the store's superuser pin every followed built-in parameter, so apply sees none of it.

`standard_conforming_strings` is kept from running sessions: a backend reports the new value only after the next statement, which the gateway would already have split by the old rule.

Planner settings at their defaults are not followed, so that a primary that was never tuned does not undo the store's `random_page_cost` and `work_mem`.

## Without `pg_file_settings`

If Slipstream's role may not read `pg_file_settings`, as on a managed service, the server's custom parameters are not seen. A parameter of the first row
that this role sets for itself then hides the server's value, which counts as one that the replica cannot take. So it does, until the next reload, if its file has an edit that the primary has not loaded.
Neither happens if `pg_hba.conf` admits that role's physical replication connections, over which a relay reads the value.
