# A standby's answers for times, transaction IDs and lag

**Problem.** d656498 gave the store's own answer, without an error, in four kinds of query:

| Query | Primary or standby | d656498 |
|---|---|---|
| Distinct `now()` values of a view in 200 transactions | 200 | 4 |
| An outbox query with `pg_current_snapshot()`; a row's `xmin` | 3 rows; 20779 | 0 rows; 792 |
| The usual lag query, 5 s after the relay stopped | | 0 |
| A read that sets an unreached `min_lsn` in its own `FROM` clause | | The old row |

The common cause: the gateway judged a statement by its own text, and views and functions hide the rest. None of the options below was timed.

## What a statement can reach

| Option | Outcome |
|---|---|
| Never retain a block | Fixes `now()` alone, and adds an import to every point query: about 45 µs to 87 µs (`gateway-speed.md`). |
| Replace `now()` | `CURRENT_TIMESTAMP` and `'now'` are not function calls. |
| **Chosen:** give each word of a statement the *traits* of the definitions with that name, and of all that they reach | A false match costs only time. One mechanism decides block reuse, the check of settings, plan tracing and the replica's state. |

The export of a snapshot also reads the catalog's version. After a change, reads wait for one query that lists the definitions, and only changed ones are read again.
An explicit transaction or a pipeline never reuses a block, because a later statement could read the time.

## Built-in functions

A new SQL body works only where the planner inlines it, which excludes functions with `OUT` parameters. So the original is renamed, a PL/pgSQL function takes its
name, and stored expressions are bound to it, which also upgrades old stores. It gets an OID in the built-in range, or a column default that calls it would count as user code.

- *Wrong guess:* volatility does not matter in a wrapper. A volatile `pg_current_snapshot()` took a newer snapshot than the export beside it, and the snapshot check of 14 and 15 failed.
- The log has no commit times, so `pg_last_xact_replay_timestamp()` is the time of the newest covered heartbeat. That needs no shared clock.
- Many lag queries return 0 if the received and replayed positions are equal, as they are on a standby that is cut off. The replica then reports one byte more.

## `xmin` and its relatives

| Option | Outcome |
|---|---|
| Store the primary's value | A column in every row, which `SELECT *` would show. |
| Delete the columns' rows from `pg_attribute` | By the source, the parser then rejects them, but `REVOKE` fails, and apply needs them for tables without a key. |
| Refuse the word | It is a common alias for a bounding box, and IDEs read the catalogs' `xmin`. |
| **Chosen:** for a statement with the word in reach, turn on `debug_print_plan` and read the selected columns of each plan | Exact, in functions too. Such statements are planned anew each time. A function that raises `client_min_messages` or computes the name escapes it. |

## A demand inside the statement

An error alone would break `SELECT set_demand($1)`, a function that only sets `max_staleness = 0`, every time. So the gateway records the requests that follow an import, and
sends them again on a newer snapshot while the client has received nothing. A `SET` clause is undone before the gateway can read it, so it is a trait.

## `now()`, `age(xid)` and large objects

SQL cannot set a transaction's start time, so the store's transaction begins at the client's `BEGIN` and imports its snapshot at the first query. That costs a `BEGIN` that is sent alone one round trip to the store.
An import must precede every other snapshot and savepoint, so after a `Parse` or a `set_config` the store's transaction still starts again.

`age(xid)` cannot know where its argument comes from, and monitoring needs it for `datfrozenxid`. Tracing the plans of every statement with the word `age` would slow ordinary queries. It is refused unless the statement can reach a catalog's transaction IDs.

`pg_dump` was exempt from the refusal to list large objects, and so omitted them. The primary now reports whether it has any, and an empty list is right if it has none.

## The rules in detail

| Refused | SQLSTATE |
|---|---|
| Writes, DDL, temporary tables, `SELECT ... FOR UPDATE`, `VACUUM`, `ANALYZE`, `LISTEN`, `NOTIFY`, `pg_notify`, `PREPARE TRANSACTION`. They can be prepared, but not executed. | `25006` |
| `COPY` other than `TO STDOUT`; `LOCK` other than `IN ACCESS SHARE MODE`; a function that takes a lock that blocks writes | `25006` |
| The primary's transaction IDs: the columns `xmin`, `xmax`, `cmin` and `cmax` of a table, `pg_current_snapshot`, `pg_xact_status`, their `txid_` forms, `age(xid)` in a statement that reads no catalog's ID, commit timestamps and `pg_prepared_xacts` | `55000` |
| [Some catalogs](../../../docs/catalogs.md); large objects; `TABLESAMPLE ... REPEATABLE`; `pg_control_checkpoint` and `pg_control_recovery` | `55000` |
| Advisory locks, `pg_logical_emit_message`; the server's files: `pg_read_file`, `pg_hba_file_rules` and their relatives | `42501` |
| A function that resets `transaction_isolation`, also inside a view | `25001`, or `0A000` from PostgreSQL 16 on |
| `COMMIT` inside a procedure or `DO` block | `2D000` |
| Calling `slipstream.begin_trace` or `slipstream.end_trace`; setting `trace_notify`; setting a `debug_print_` parameter in a query with dynamic SQL or `xmin` | `0A000` |
| Fast-path function calls, replication connections, a `WITH HOLD` cursor that a function declares | `0A000` |
| `SET TRANSACTION SNAPSHOT`, unless an open transaction on the same replica exported it | `22023` |
| A message above 16 MiB (closes the connection) | `08P01` |

A view that has a table's `xmin` can be read without that column. Such a query is planned at each execution.
A `DECLARE` in dynamic SQL can be refused for any use of that view. A PL/pgSQL record's field `xmin` or `xmax` of type `xid` is refused even if it comes from a catalog: give it an alias.

- `now()` is the time of `BEGIN` if only `SET` and `SHOW` precede the first query. It is the time of that query after a savepoint, a `set_config` or a separately prepared statement, or if the query is repeated.
- Physical facts are the replica's own: OIDs other than those of types, `ctid`, sizes, statistics, and the transaction IDs in system catalogs, to which `age(xid)` refers.
  A view over a system catalog shows the replica's catalog, and `TABLESAMPLE` samples its pages.
- Inside a transaction, names resolve in the newest catalog, as under `REPEATABLE READ` on a standby. So `to_regclass` and `row_security_active` show later changes, and a later enum label or row type is accepted from a parameter or a row. Begin a new transaction for a consistent view.
- The statements of one query string are checked one at a time, so a syntax error does not prevent the ones before it, and a new `client_encoding` or
  `standard_conforming_strings` applies to the rest of the string.
- `WITH HOLD` cursors are evaluated when they are declared. A statement that may have moved one closes it if it fails with `40001` or `72000`, so that no retry skips rows.
  After a savepoint that applies to every cursor.
- On a store of PostgreSQL 14 or 15, nothing that a function writes after `RESET transaction_read_only` is committed. On 14, a function that both prepares and executes a statement gets `55000`.
