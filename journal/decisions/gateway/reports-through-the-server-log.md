# The store reports through its server log

**Problem.** Refusals, calls of `set_config` and query trees reached the gateway as notices. A function could suppress them with
`client_min_messages` or `RESET ALL`, and a notice whose context had a character outside the client's encoding became an error that a
handler caught. Each case got a patch: an unconverted second notice, a list of unconvertible names, a refusal of quiet functions. A computed
`xmin` still returned the store's value.

**Options.** Each was run under `WHEN OTHERS` with WIN1252, under `WHEN query_canceled`, and in a parallel worker.

| Channel | Result |
|---|---|
| An `INFO` notice | Lost in the first and third case. |
| SQLSTATE `57014`, which `OTHERS` does not catch | Lost in the second case, and turned into `22P05` in the others. |
| Column privileges for `xmin` | `pg_read_all_data` bypasses them, and a handler catches the error. |
| The server log | Seen in all three. |

**Decision.** The store's stderr is a `memfd` that outlives its restarts (`postgres/serverlog`). A session calls `fstat` after each read from
its backend. The server runs at `log_min_messages = debug1`, the only level that shows `LISTEN` and `NOTIFY`, and Go applies the configured
level to `postgres.log`. `debug_print_rewritten` is on at login and off by a session `SET`, so `RESET ALL` starts a trace instead of ending one.

**What the first design missed.**

- *The log has no order relative to the responses.* In a pipeline the backend is ahead, so the second statement's record failed the first.
  A mark before each pipelined query would have slowed every batch. Only statements that may report get one, and a refusal whose error has
  already arrived was left to that error. That left the error early if a large result lay in between, and [a simpler rule](../../bugs/gateway/gaps-of-the-trace.md) has replaced it.
- That shortcut first looked only at the records up to the next mark. A later statement's uncaught refusal then stood for a caught one, and
  the fallback row went out. The test showed it on 18 only: on 15 the snapshot check flushes in between.
- *Scanning under the log's mutex* would make every session wait for one backend's 60 MB tree. The mutex covers only the copy into a
  queue. Above 256 MiB of queues, the large ones lose records and their statements fail with `53000`.
- The gateway's own functions name the debugging parameters, and so looked like a query that switches the trace off.
- `PREPARE` prints no query tree on PostgreSQL 14. There a query that both prepares and executes a statement is refused.
- Renaming every `slipstream.` name in `set_config` broke the replica's own `slipstream.reader_statements`.

**Cost.** Mean latency in ms of one pgbench client on PostgreSQL 18, three alternating runs of 2 s on three CPUs of a busy machine:

| Query | Notices | Log |
|---|---|---|
| Point query | 0.045, 0.042, 0.040 | 0.039, 0.041, 0.041 |
| A function with one dynamic query | 2.09, 2.31, 1.59 | 2.27, 2.26, 1.73 |
| The same after ten static ones | 2.53, 1.73, 1.40 | 1.21, 1.59, 1.16 |
| 1,000 dynamic queries in a loop | 42, 40, 69 | 62, 62, 99 |
| `BEGIN`, `set_config` of `max_staleness`, point query, `COMMIT` | 0.91, 1.03, 1.48 | 1.28, 1.14, 1.86 |
| The same with two custom parameters | 1.78, 1.63, 1.86 | 2.43, 2.13, 3.01 |

The last row writes nothing to the log; the cause is in the store. By `EXPLAIN ANALYZE` (the tenth percentile of 300, two runs), `describe_transaction` takes
119 and 168 µs instead of 73 and 106. A custom parameter's `set_config` takes 69 and 79 µs instead of 46 and 65, and that of `max_staleness` 132 and 140 instead of 77 and 86.
It runs again after the snapshot's import.
`DISCARD PLANS` before every trace, the simplest rule, made the second and third row 1.7 to 2.7 times slower than with notices. It now runs only if the
definitions have changed, or if the session has planned something that a trace could refuse.

**Limits.**

- While the replica's process is stopped, a traced statement that keeps running fills memory: 29 MB/s for a loop of point queries. `RLIMIT_FSIZE` bounds that to 512 MiB.
  It was first rejected, because it limits the offset and applies to data files too. But the log can start with a hole of 1 TiB, and the reader can move the limit.
  After a failed write, each session's next statement fails. Root without `CAP_SYS_RESOURCE` cannot set the limit of another account's process, and has no bound.
  `F_SEAL_GROW` forbids every append. A pipe interleaves records above 4 KiB and makes backends wait for the reader. A ring would need the shared file offset, whose lock every session would take.
- Lines of the last 50 ms before the replica is killed, and those of the store's shutdown after it, do not reach `postgres.log`.

## Resulting rules and constants

The store reports refusals, calls of `set_config` and query trees through its server log, which no exception handler or session setting can
suppress. That log is a file in memory, and the gateway reads it before it relays a result. Only the other records go to `postgres.log`.
