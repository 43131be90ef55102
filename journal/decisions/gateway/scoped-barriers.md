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

| Change | Effect on readers |
|---|---|
| Create a table, view, function, type, cast, schema or extension; `ALTER TYPE ... ADD VALUE`; `GRANT`, `REVOKE`; a new owner of a schema, an enum or a domain; `COMMENT` | A transaction that began earlier gets `40001` if it reads the new table, has the name of the new view or function or of a user of the cast's types, or uses a privilege that its role has gained. |
| Change a role's name, memberships, `BYPASSRLS` or `SUPERUSER` | The running transactions of that role and its members get `40001`. |
| Create, rename or drop an index or a `UNIQUE` constraint | None, unless a transaction creates and drops more than eight indexes of one table. On a table above 1 MiB (256 KiB unless it is a B-tree of plain columns), or beyond 8 MiB in one transaction, the index is built in the background. Readers of a table above 32 MiB wait for a new key's index. |
| `VALIDATE CONSTRAINT`, a new foreign key or trigger, `REINDEX`, statistics, storage parameters, `REFRESH ... CONCURRENTLY` | None |
| `DETACH PARTITION ... CONCURRENTLY` | None, with exceptions. |
| Create a partition, or attach an empty table | A transaction that began earlier gets `40001` if it names the new partition. If the parent has a default partition, or the same transaction loads the new one in bulk, the next row applies. |
| Rename, drop, move or change the owner of a table; add, drop or alter a column; attach or detach a table; change a key or a policy; `TRUNCATE` | A transaction that has read the table gets its grace time, then ends with `40001`. Other running ones get `40001` only if they read it, or use its changed row type, later. |
| A rewrite of a table that has rows: `ADD COLUMN` with a volatile default, an identity or a stored expression; `ALTER COLUMN TYPE` that converts values; `SET EXPRESSION`; `SET LOGGED`; `SET ACCESS METHOD` | As above. On pgoutput the table is **copied again**. A read waits for the copy for up to its `wait_timeout`, and then gets `55000`. Other tables keep serving. |
| A table with rows becomes replicable, for example by `CREATE TABLE AS` or `SET LOGGED` | The table is copied, unless the source is wal and the same transaction has loaded it. |
| Replace, rename, drop, move or change the owner of a view or function; rename or move an enum or a domain; drop a type or schema | A running transaction gets `40001` if its queries, or the definitions that they use, contain the object's name. |
| Rename or move any other object, such as a schema; drop a cast, operator or collation; update or drop an extension; alter text search | A running transaction gets `40001` if it names anything that contains or uses the object, or runs computed SQL. Any text search counts as a use of each configuration, and any query as a use of a comparison operator, or of an implicit, assignment, string or array cast, on built-in types. |
| Rename an enum label, or alter a composite type | As above. The primary's commit waits up to 0.1 s for the writers of each table that uses the type; a table whose writers take longer is copied again. So is a table that concurrent DDL makes use the type. If such DDL contains a constant of the type, replicas seed again, except that an index or a composite default is left out and a view, policy or function with a composite value is briefly refused. |

After a change of privileges or roles, an older transaction gets `40001` if it can ask `has_table_privilege`, `pg_has_role` or a relative about an affected role, object and privilege.
An argument that is no constant can be any of them.

A transaction's first query that meets such a change does not fail, however long it has run: it waits for the change and runs again on the next snapshot.
Each run has its own `statement_timeout`, and none starts once that long has passed since the first conflict.
That is impossible once the client has received a notice or 8 KiB of its result.
After any of these changes, a running transaction gets `40001` if it calls `pg_get_viewdef` or a similar function, as `pg_dump` does at its start.

`ADD COLUMN ... DEFAULT now()` and type changes that keep the stored values, such as `varchar(10)` to `text`, need no copy. An index that such a change rebuilds is built like a new one.
