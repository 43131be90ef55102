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

## Resulting rules and constants

- Its body is one SQL statement, or a PL/pgSQL block with only a `RETURN`.
- It reads no table, uses no composite type, returns no set and no user-defined domain or range, is not `SECURITY DEFINER`, and sets nothing but `search_path`.
- It calls only pure functions, immutable functions that are built in or an extension's, `unaccent` (also declared again in C), and `concat` or `array_to_string` on types such as text and integers.
- Names outside `pg_catalog` are qualified, unless the function sets `search_path` or has an SQL-standard body.
- Unless it has an SQL-standard body, no literal depends on a setting: a `timestamptz` has an offset, and a date is in ISO order.
- Each name means the same for every role, whatever `$user` is and whichever schemas the role may use. No PL/pgSQL parameter is named `found` or like a column.

Replicas do not follow `REINDEX`. They drop an index, which ends its table's readers, and build it again as soon as DDL changes what it computes. If it is the key's, the table is copied.

- One of its functions is replaced, or a name in such a function comes to mean another object.
- A text search configuration or dictionary that it can use is altered.
- A composite type of which it has whole values is altered. A B-tree on a column survives a new or renamed attribute.
