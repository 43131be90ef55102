# Ending only the readers that a schema change affects

**Problem.** A snapshot fixes rows but not definitions, so d656498 ended every transaction 200 ms after any unsafe DDL, and held all new ones. A 2 s query on one table failed on the
drop of an unlogged table, on a new column of another table and on a new partition of a third. A standby finished all three.

| Option | Outcome |
|---|---|
| Match the words of each query against the changed table's name | Not built. `ORDER BY` matches a table `order`, a column often has a table's name, and computed SQL matches nothing. |
| After each result, look in `pg_locks` for a changed table | Not built. The rollback shares one write with the query, so the locks are gone by then, and separating them costs every read a wakeup. |
| Raise the generation of the existing guard | Not built. A new generation restarts copies and streams. |
| **Chosen for tables:** a second guard that tests the DDL's transaction ID against the reader's snapshot | Exact, also in computed SQL and cached plans. Plans of that table pay one function call until no older snapshot is left. |
| **Chosen for views and functions,** which cannot have a guard: match words, through the definitions | A column with the name of a replaced view is a false match. A computed name is missed, and then behaves as in PostgreSQL's `REPEATABLE READ`. |

Apply no longer waits for leases, only for locks. Its monitor already ended foreign lock holders; it now asks the gateway, so the client keeps its connection. All tables of one commit share one grace time.

Without the hold on new transactions, one can start on the old snapshot, wait for the table's lock, and then fail the guard, where d656498 would have made it wait and succeed. The same goes for one
that holds a lock that the DDL needs next. So the gateway repeats such a first query on the next snapshot. That also lets a read wait for a table copy.

In `TestNewReadsWaitForChangesOfTheirObjects`, run with 36 changes of the objects that 9 clients read, 146,857 reads gave no error and no wrong result. Lag and the guard's cost were not measured.

Schema renames, casts, operators, enum labels, extensions and text search keep the global barrier: a query can depend on them without naming them or locking anything.

## Dropping a guard

A read once failed with `XX000` about a second after a change of its table's owner, and a differential episode seeded again on "cache lookup failed for statistics object". `DROP STATISTICS` takes no lock that a planner
waits for, and a loop of it reproduces that error in reads. An exclusive lock would never be granted on a busy table. So the gateway repeats such a first query and otherwise reports `40001`, and apply resumes without a seed.

## Resulting rules and constants

| Changed object | Mechanism |
|---|---|
| A table | Apply waits only for the holders of its lock, whose transactions the gateway ends. It leaves a *guard*: a statistics expression that the planner evaluates, and that fails under an older snapshot. |
| A partition that is detached concurrently, or a view that is refreshed so | The link or the old rows stay for older snapshots. A session discards its cached plans when it moves across such a change. |
| A view or function | Before each result, the gateway checks whether the transaction's queries can reach the name. For computed SQL, the store logs the query trees. |
| Anything else | A global barrier ends all older transactions and holds new ones. |
