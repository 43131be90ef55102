# Indexes on user-defined functions, and planner statistics

## Problem

An index on a wrapper such as `f_unaccent(name)` was left out, so its queries scanned the table. Apply runs as the store's superuser:
the function's owner must gain no privilege through it, and the function must not stop apply.

## Options

| Option | Verdict |
|---|---|
| Inline the body into the index | The planner does not inline PL/pgSQL functions or those with `SET`, so their queries would not match the index. |
| Run the function as its owner (`SECURITY DEFINER`) | It changes the function's meaning for readers. A body that reads a table or a setting could still fail or block only in apply. |
| Check the parsed body against a list of allowed nodes and functions | Chosen. Such a function depends only on its arguments, and the primary has already evaluated it on the same row. |

A body that is a string is parsed by creating an SQL-standard function from it in a subtransaction. Later DDL can change what its names resolve to, so each change of a function, type, schema,
cast or operator checks the indexed functions again, in the same transaction of the store. PL/pgSQL with more than one `RETURN` statement or with variables stays out, because it has no parse tree to check.

Most such functions exist to declare `unaccent`, `concat` or `array_to_string` immutable, so these are allowed, the last two only on types whose text does not depend on the session.

## Statistics

Extended statistics, statistics targets and `n_distinct` are described with their table. Autovacuum never analyzes a partitioned table, so the replica does
once autovacuum has analyzed a tenth of its descendants' rows.

## Failures

- Copying a column's options verbatim made replicas of Debian's PostgreSQL 15.20 seed again: it stores an LSN there as `pg_attver`, and the primary's value made the store's next `ADD COLUMN` fail. Only the `n_distinct` options are followed now.
- `'x' || integer` and `concat` in the store's functions became ambiguous under a user's casts and overloads.
