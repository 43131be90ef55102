# Inside a query, only set_config states a freshness requirement

**Problem.** The store reports no `SET` command, so the gateway inferred them from regular expressions on function bodies, 42 bits of
effects, call counters, error contexts and traces. A function could still erase its own `SET`, a handler could erase that of a cast's
function, and a column with a view's name inherited the view's requirement.

**Options.**

| Option | Result |
|---|---|
| More inference | Each round of fixes had brought new cases. |
| Refuse bodies with a constant `SET`, and trace computed ones | Needs no renaming, but is inference again, and refuses a command that never runs. Not built. |
| Parameter privileges, or a reserved prefix | Privileges do not restrict placeholders, and reserving a prefix needs C. |
| Keep the settings under other names, and test whether a public one exists | Exact: a backend never removes a placeholder. Chosen. |

**Decision.** The store has `slipstream_session.*`. The gateway renames top-level `SET`, `RESET` and `SHOW` and the startup options, the
wrappers of `set_config` and `current_setting` rename their argument, and role defaults are stored renamed. A public name that exists after
a query proves a `SET`. It proves that only once, so the connection ends. A parallel worker has its own placeholders, so a function with such
a `SET` clause becomes a refusing placeholder.

The report of `set_config` precedes the rows that depend on it. So a result of any size can now run again, and no row precedes the `72000`.

**Found on the way.**

- Only a statement that may change settings is verified. A domain inside a composite type has no word in the query, so a domain check that may
  change settings now marks every statement.
- `current_setting` with a subquery as its argument was not inlined, and would have missed the renamed setting. It has two levels now, like `set_config`.
- After an error inside a savepoint the store answers nothing. The client gets that error, and the connection ends at the rollback.

**Contract.** A `SET` command or clause in a function no longer works. Seven earlier reproductions expect it: a requirement of 2 s in a
function, a function's requirement in the extended protocol, its error on a stale snapshot, a later requirement, a multibyte name, the
operator's default, and a repeated `PREPARE`. The first six pass with `set_config` in its place; the last was not converted.
A cursor over such a function now states its requirement at the `FETCH`, which is too late to choose the snapshot, unless it is `WITH HOLD`.

**Limits.** The store cannot list placeholders, so a misspelled name is found in the source or the trace instead. The `SET` clause of an extension's function is missed if only a parallel worker calls it.

## The rules in detail

A transaction gets its snapshot at its first query, so state the freshness requirement before that. `BEGIN`, `SET`, `SHOW`,
`SAVEPOINT`, preparing a statement, `FETCH` from a `WITH HOLD` cursor, and a `SELECT` of nothing but `set_config` calls on constants or parameters are not
queries, and work on a stale replica. A stricter requirement that comes later is checked against the snapshot that the transaction
already has, and counts from its own statement. A stated requirement that the snapshot has met stays met, also after `SET TRANSACTION SNAPSHOT` in another session.

A driver's Parse message, `PREPARE` and `SET ROLE` wait for the requirement too, because they read the catalog. After `wait_timeout` they still succeed, but an error such as
an unknown column becomes `72000`. So does each execution if the parameter types turn out to be outdated: prepare the statement again.
A query with a stricter requirement checks the role again.

[`slipstream default-staleness`](../../../docs/operations.md) lets an operator change the default at run time. It does not affect a session, role or
transaction that sets `max_staleness` itself, and only `SHOW` reflects it, not `current_setting`.

Each value counts, even if the query later replaces it or catches an error. If the snapshot misses it:

- A transaction's first query runs again on a newer snapshot, unless it has already sent rows or a notice, or may prepare a statement, move a `WITH HOLD` cursor, use `dblink` or call `random` after `setseed`.
- Otherwise the query ends with `72000`.
- A sole call or `DO` block whose code only assigns settings for the session waits for its requirement, but succeeds after `wait_timeout` too.

If a query fails whose own text calls `set_config` with a computed value of these settings, its error counts as a read under `max_staleness = 0`.

| Instead of `set_config` | Result |
|---|---|
| A `SET` clause with any `slipstream.` name | The function is not replicated: a call gives `55000`, and `slipstream status` lists it. |
| A `SET` or `RESET` command of one of the four settings | When it runs, the connection ends with `0A000`. |
| Such a command with a misspelled name | A query that calls the function, or runs the command, gets `42704`. |
