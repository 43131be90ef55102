# Showing constraints without enforcing them

## Problem

Tools derive joins and models from keys, defaults and identity. Apply must stay free of them: it merges and reorders rows, and truncates and copies single tables.

The first design had only foreign keys, as rows of `pg_constraint` that a background task added. They were missing for about a second after DDL and while an index was built.
`information_schema.referential_constraints` had no referenced constraint, so the usual join found none. Unique indexes, identity, `CHECK`, the `NOT NULL` rows of 18 and defaults with a user's function were missing.

## Options

| Option | Verdict |
|---|---|
| Real constraints, `NOT VALID` or `NOT ENFORCED` | `TRUNCATE` of a referenced table fails, they need a unique index, and the executor enforces even a `NOT VALID` check. Only 18 has `NOT ENFORCED`. |
| Rows in the catalogs themselves | DDL acts on them: `ATTACH PARTITION` clones a foreign key, and a sequence follows its table's owner and schema. The relation cache of 18 reads `CHECK` rows even under `relchecks = 0`. |
| A view in place of a catalog | It lacks `tableoid`, which broke `pg_dump`, and `'pg_class'::regclass` would name the view. |
| An inheritance child of the catalog | Chosen. A query of `pg_constraint` returns the child's rows, while the server's own lookups scan only the parent. So no planner rule, executor check or DDL can see them. |
| Also set `relhastriggers` and `relchecks`, which `\d` needs | `VACUUM` resets the first, and the second makes the server look for the rows. |

`pg_get_constraintdef` is such a lookup, so an inlined SQL function replaces it. A `CHECK` or default is parsed on an empty table and kept as a tree, because the primary's text is outdated by the next rename.

Two flags must be in the real catalogs:

- **`indisunique`, with `indimmediate` cleared.** The executor then only collects rows for a deferred trigger, which does not exist, and the planner's proofs all need an immediate index. An index build would check it, so the flag is cleared around DDL.
- **`attidentity`.** `UPDATE` rejects any assignment of an `ALWAYS` column. Omitting the column from `SET` was the first plan, and is wrong: `SET id = DEFAULT`, or a merged `DELETE` and `INSERT`, changes it. The statement now deletes and inserts exactly those rows,
  which costs a second lookup for each updated row of a table with such a column outside its key. That cost was not measured.

Foreign keys still move to the real catalog in the background, because the planner estimates joins on several columns from them. Moving is invisible to a query.

The lists travel as a comment on column -1. A class of its own would have broken the seed of an older replica from a newer peer.

## Wrong guesses

- `referential_constraints` lists a partition's inherited foreign key twice on a standby, once with NULLs. Equality needed the same two dependencies.
- Refreshing everything for each touched table raised the store's CPU time for 150 `ADD COLUMN` with writes from 1.1 s to 1.7 s. Refreshing only what the change can affect gave 1.3 s.
- A repeated description of an expression index was ignored as already checked, and one by OID missed an index after `REINDEX CONCURRENTLY`. An upgrade now requests all indexes of a table.

## Cost

One run each, on PostgreSQL 18 and three shared CPUs. Each case is one transaction.

| Commands | Primary, before and after | Store's CPU time, before and after |
|---|---|---|
| 150 `CREATE TABLE` with five constraints, each with an insert | 1.9 s, 2.8 s | 2.7 s, 3.6 s |
| 150 `ADD COLUMN`, each with an insert | 0.9 s, 1.4 s | 1.1 s, 1.3 s |
| 200 `ADD COLUMN ... NOT NULL` on one table | 1.6 s, 2.4 s | 0.4 s, 0.4 s |
| 200 partitions with a foreign key and a `CHECK` | 1.9 s, 2.7 s | 1.2 s, 1.6 s |

Each command describes all constraints of its table, as it does all indexes, so a loop on one table is quadratic in their number.

A later profile against bbbd2b3, with `track_functions`, gave 20 to 39% more CPU time on the primary for the first case and 33 to 90% for the second, in two runs on shared CPUs.
The functions that describe constraints added about 0.9 ms to each command. The second `check_eligibility`, which `inspect_replica_identities` calls, and `list_managed_relations` added 0.9 to 1.3 ms.
Removing either needs a rule for the commands that cannot change its result, so both remain.

## Not done

Exclusion constraints, `relkind` of materialized views, and comments on other objects than relations and columns. Triggers could be rows of a child too, but `pg_get_triggerdef` would need their parsed conditions, so `pg_trigger` is refused instead.

## Resulting rules and constants

| Catalog | Difference |
|---|---|
| OIDs other than those of types, also in `pg_dump --binary-upgrade`, statistics, `pg_depend`, `pg_statistic_ext` | They are the replica's own. So are the names of `NOT NULL` constraints before PostgreSQL 18, which contain OIDs. |
| `pg_class.relkind` | A materialized view or foreign table is an ordinary table, also in `\d`, JDBC, Django and `is_updatable` of its views. `pg_matviews` lists a materialized view, without its `definition`. |
| Indexes | One that is excluded or still being built is missing. JDBC omits the foreign keys that refer to the latter. A replica has further indexes, and one on each table without a key. Only the key's index has `indimmediate`. |
| `\d` | It omits `CHECK` constraints, and defaults that call a user-defined function. Before psql 18, it lists foreign keys only on partitioned tables. |
| A `CHECK` constraint above 1 MiB in parsed form | Its definition is a comment that says so. |
| Triggers | `relhastriggers` and `pg_tables.hastriggers` are false. |
| Keys of partitions | `conislocal` and `coninhcount` do not show that one is inherited. |
| Exclusion constraints | They show as plain indexes. |
| `CHECK` constraints of domains | Each is inside a condition that exempts apply. |
| `pg_attribute.attnotnull` | It is false for a virtual column, and under a `NOT NULL` that is `NOT VALID`. `information_schema.columns` is right. |
| Rules, event triggers, publications, default privileges, storage parameters, comments on other objects | They are missing. |
