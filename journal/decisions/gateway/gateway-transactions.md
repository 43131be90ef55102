# Keeping client SQL on the published snapshot

**Problem.** Every client transaction has to import a snapshot before its first query, stay read-only, and honour three
settings that behave like PostgreSQL's own. Clients can end transactions in the middle of a string or pipeline, set the
demand with a `SELECT`, and hide all of it in functions.

## Classifying SQL

| Option | First statement | Per statement | Peak RSS |
|---|---|---|---|
| go-pgquery (WebAssembly) | 2.6 s (18.6 s under `-race`) | 122 µs | 278 MB (785 MB under `-race`) |
| Own lexer with an allowlist of leading keywords | none | 0.5 µs | 12 MB for the whole test program |

One run each on a busy shared machine, with a point query. The parser costs more than the query itself and half of the
memory budget, so the lexer won. A parser would not see into functions and views either. What it would give is exact
statement boundaries. Instead the gateway sends any statement that contains a semicolon through Parse, which refuses two
statements, so a lexer error is a syntax error and not a way out. A differential run of the two splitters on 600,000
random strings did not finish in 200 s and was dropped.

## Who owns the transaction

1. Forward `BEGIN` and `COMMIT`, and inject the import after them. Not built: the gateway has to predict the backend's
   state through pipelines and errors, and `SELECT set_config(...)` or `SAVEPOINT` before the import makes it fail.
2. **Chosen:** the client's transaction exists only in the gateway. Settings and savepoints before the first query run in
   a staging block and are repeated after the import. `BEGIN` costs no round trip to the store.

One goroutine per session drains the backend before any change of state. That costs extra local round trips on `SET`,
and removes the need to undo state for requests that the backend skipped. `TestResponsesMatchADirectConnection` compares
9,000 random message groups with a direct connection. It found two differences, both inside failed transactions: Bind of
an empty statement succeeded (fixed), and a missing statement or portal gives 25P02 instead of 26000 or 34000 (kept).

The settings live in the backend, and the gateway reads them back when they may have changed. Imitating the scoping
rules in Go could not have followed `set_config` inside functions.

## Commit or roll back

A transaction that visibly calls only well-known built-in functions is rolled back, which also undoes anything that a view
did. Any other is checked (no transaction ID, still read-only, still `REPEATABLE READ`) and then committed.

Wrong guesses:

- *A `READ ONLY` transaction cannot write.* On 15, `RESET transaction_read_only` skips the check hook, also inside a
  function. Hence the check before `COMMIT`.
- *A check just before `COMMIT` is enough.* `COMMIT` runs the queries of `WITH HOLD` cursors. On 15.18 the test changed a
  row of the store that way. Refusing such cursors would break server-side cursors in Django and psycopg, and a search for
  reachable functions would be a denylist. Before 16 the gateway now wraps the query in a materialized CTE, runs it when
  it is declared, and commits no other held cursor.
- *A name followed by a parenthesis finds every call.* `U&"f" UESCAPE '!' (...)`, field notation and continued escape
  strings do not look like that. They now count as calls.
- *Drivers inline a parameter as a bare literal.* With JDBC's three configurations in `test/clients`, one `set_config`
  counted as the first query and the read was refused; accepting parentheses around operands fixed it.

## A reset of the isolation level inside a view (14 and 15)

The first version left this open. `SELECT * FROM resetting` returned an unpublished commit with no error.

| Option | Outcome |
|---|---|
| Make `RESET` harmless by giving the setting the reset value `repeatable read` | Not possible as far as I can tell: the server fixes that value at start-up, above every source that we control. |
| Replace `set_config`, or search the catalog for such functions | `RESET` in PL/pgSQL, also computed, remains. A denylist. |
| Check the isolation level after each query | Wrong: an exception block restores the level and keeps the newer snapshot. The test has this case. |
| **Chosen:** compare `pg_current_snapshot()` with the exporter's after each query | A transaction's snapshot only advances, so one comparison covers the whole query. |

The comparison is a fast-path call: no plan, and it replaces the Sync. The gateway withholds CommandComplete or
PortalSuspended until it passes. Rows are not buffered, so they can precede the error. Cost: see `gateway-speed.md`.
The test also found that values collected for the gateway survived an error of its own and were read as the next settings.

## Other refusals

Advisory locks are revoked, although a standby allows them: they can fill the lock table that apply needs, and they
exclude nobody on another replica.
