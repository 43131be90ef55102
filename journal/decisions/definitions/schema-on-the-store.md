# Representing the schema on the store

## Refusing reads

Problem: a table without its rows must raise an error through every kind of query. Revoking privileges gives no reason and does not stop `pg_read_all_data`. Row security
is bypassed by some roles. Swapping in a view breaks partitions and dependent views. An index predicate is folded once and cached.

Chosen: an extended statistics object on an `IMMUTABLE` call, which the planner folds for every plan. The function reads the table's state with the reader's snapshot, so the same
guard protects older snapshots after a table is created or its copy ends. Neither needs a barrier, and a background task removes the guard once no older snapshot exists.
`CREATE STATISTICS` rejects sequences, so their guard is moved there by a catalog update. `COPY TO` does not plan; the gateway plans a query first.

## Direct catalog updates

`NOT NULL`, a column's missing value, index uniqueness and key constraints are written to the catalogs. The DDL forms scan or rebuild the table, recurse to children, or differ in
version 18. A key change to an existing index is then immediate. Indexes of partitioned tables are marked not live, so they show in `\d` and allow `GROUP BY` a primary key, but
never spread to partitions. The price is that `pg_dump` 18 omits `NOT NULL`. The package's tests run against stores of 14 to 18.

Foreign keys and `CHECK` constraints are not shown. Real ones would block a single table's `TRUNCATE` or be evaluated by apply, and `psql` before 18 hides a foreign key that has no triggers.

## User code

`SECURITY DEFINER` wrappers were rejected: the function could still change the apply session's settings or prepared statements. Trusting the primary's `pg_depend` was rejected, because
the text can bind to another overload on the store. Each expression is parsed in a throwaway view on the store, and its dependencies are checked there.

## Apply time

During the regression scripts, about 70% of the samples of the apply backend were in the reload of every table's columns after each schema change. `Table.Revision` now limits the
reload to changed tables. Creating 1,000 tables with a sequence and two indexes each for a seed takes about 15 s (provisional: a shared machine at load 45), on one connection.

That time is mostly linear, with a small quadratic term: plans cached while the catalogs were almost empty scanned `pg_constraint` four times per table, and `install_guard` scanned
`pg_statistic_ext` once per sequence. The seed now keeps its lookups on indexes. One run each, on PostgreSQL 15 (CPU times are provisional: load about 90):

| Tables | Rows scanned in the two catalogs, before | After | CPU time of the store's backend, before | After |
|---|---|---|---|---|
| 500 | 1.35 million | not among the catalogs above 70,000 | 6.2 s | 5.7 s |
| 2,000 | 18.9 million | not among the catalogs above 70,000 | 24.9 s | 21.6 s |

The remaining 11 ms per table are DDL and lookups on one connection.

## Showing `CHECK` constraints and foreign keys: not built

`psql` and `pg_dump` look for `CHECK` constraints only if `relchecks` is positive, and the executor then evaluates them. `CHECK (true OR ...)` with a replaced
`pg_get_constraintdef` would avoid the evaluation, but `ALTER COLUMN TYPE` and `ATTACH PARTITION` would still parse and compare the constraints, and could fail. Before version 18 the same
programs show a foreign key only if `relhastriggers` is set, which also makes `TRUNCATE` of the referenced table fail, and which `VACUUM` resets without a real trigger. Either would let display
metadata stop apply, so both stay out. The conditions are in `describe.c` and `heap.c`; neither variant was run.

## Resulting rules and constants

| Object | On a replica |
|---|---|
| Schemas, views, functions, procedures, aggregates, operators, casts, enums, domains, composite and range types, collations, text search dictionaries and configurations, extensions | Replicated. A view, policy, function or cast that the store cannot create raises the reason when it is used. So does one that resolves to other objects than on the primary, or has `TABLESAMPLE ... REPEATABLE`. |
| Indexes, `COMPRESSION`, comments on relations and columns | Replicated. |
| Indexes that call a user-defined function | Replicated if the function is pure. |
| Extended statistics, statistics targets, `n_distinct` | Replicated. A replica analyzes its own rows, and also its partitioned tables and inheritance parents. |
| Keys, `CHECK`, `NOT NULL`, defaults, identity | Shown in the catalogs, and never enforced. |
| Domain constraints | They hold in readers' casts, and fail softly where they do on the primary, as under `ON ERROR`. `\dD` shows each `CHECK` inside a condition that exempts apply. A table that travels as text, as with an `aclitem` or `isbn` column, is refused if it stores NULL in a `NOT NULL` domain. |
| Triggers, rules | Left out. The primary has already run them. |
| Sequences | Their values are read from the primary. |
| Large objects | Reading them is an error. So is listing them if the primary has any, so `pg_dump` then needs `--no-blobs`. |
| User-defined operator classes | Left out, with the indexes that use them. A query that sorts or groups a user-defined type by its default class fails. |
| Foreign servers, base types outside an extension | Left out. Using one gives `42704` with that reason. |
| Storage parameters, tablespaces | Left out. |
