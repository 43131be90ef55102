# Leads that the testers of the fixes left

Each class of fixes since 4bb018a went to a tester (a model) who had not written it. Every one of them found at least one bug, most often a regression of ordinary use.
The testers fixed their own finds, so **those fixes have had no second tester**. What they had no time for is below. None has a test. Remove a line when it is fixed, disproved or a known issue with a test.

## Seen at least once

- `pg_is_in_recovery()` through a router with `--primary` gives `57P03` during an outage of the primary, which fails health checks that use it.
- `pg_terminate_backend(n) FROM unnest(...)` signals no routed session, and a signal to `pg_backend_pid()` misses that session's read on a replica.
- Under a storm of cancel requests, 52 of psycopg's routed writes raised `57014` and yet committed, and none on PostgreSQL. There were none without evictions from its statement cache, so the cancel probably met its later `DEALLOCATE`.
- A syntax error after `COMMIT;` ends a routed `READ ONLY` transaction, which PostgreSQL leaves failed.
- When a router falls back to the primary, a named, `READ COMMITTED` or non-first `BEGIN READ ONLY` sees several snapshots.
- `postgis_topology` makes a replica trace every query: about 1 ms instead of 0.01, and 0.5 on 4bb018a.
- Removing a role's default of 12 kB gives an open session's writes `57P03`. A routed session shows other values of `tcp_keepalives_idle` and `debug_print_plan` than it has set.
- An operator that calls `setseed` appears to pin unrelated `READ ONLY` sessions.
- A reset of statistics while the relay was down ended one routed session needlessly.
- `default-staleness` reports success, but has no effect beside `--store-setting slipstream.max_staleness`.
- One run each on a loaded machine: nested arrays take 30% more of a replica's CPU time than on 4bb018a, `TIN Z` on pgoutput twice the relay's, and a seed of 3D polygons 45% more of the primary's.
  Logins fell from 227 to 153 a second, because each waits for a heartbeat.
- 300 `GRANT`s in one query string take twice the time of 4bb018a.
- On 4bb018a: `teardown` reset a user's `REPLICA IDENTITY /* comment */ FULL`. `/status` quoted a row's value. `--primary` with `keepalives_idle`, `hostaddr` or `sslcrl` failed.
  Replicas did not follow a role's `temp_file_limit`. asyncpg raised one unexplained `InternalClientError` under faults.

## From reading the code

- While `postgresql.conf` is invalid, replicas can follow an edit of `pg_hba.conf` that the primary has not loaded, and miss edits of included files.
- An interrupted seed's catalog files have no size check.
- `teardown` drops a user's trigger that calls one of Slipstream's functions.
- Concurrent `GRANT ... ALL TABLES` can take thousands of advisory locks, because the cap of 32 skips tables that another transaction is updating.
- SQL functions of one name in several schemas can cause a needless table copy after `SET UNLOGGED`.
- A routed Describe before `LOCK` can take a `REPEATABLE READ` snapshot early. A `PREPARE` with one parameter can match its empty stub, so that a dynamic `EXECUTE` does nothing.
- One temporal key makes a replica refuse all dynamic SQL under an exception handler.
- `set_config` calls the PL/pgSQL function `read_own_setting`, which made `age(xid)` slow. Its cost there is unmeasured.
- `--primary-file` ignores changed TLS options.

## Not tested

Packet loss on a relay's links, stalled WAL senders, relays that stop during a table copy, a router's recovery from a panic, `08007` at the end of a drain,
the limit of 256 MiB of statements, and the router's watchdog at 60,000 clients.
