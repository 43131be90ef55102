# Showing foreign keys

## Problem

BI tools discover joins from foreign keys, and a replica had none. Apply must stay free of them: it writes tables in any order, and truncates and copies single ones.

## Options

| Option | Verdict |
|---|---|
| Real constraints, `NOT VALID` | Their triggers do not fire for apply, but `TRUNCATE` of a referenced table fails, and they need a unique index, which the store has only for the key. |
| `NOT ENFORCED` | Only PostgreSQL 18 has it, and it needs that index too. |
| Rows in `pg_constraint`, without triggers or dependencies | Chosen. In the source of 18, the planner reads them only for row estimates, and `TRUNCATE` only for tables that have triggers or are partitioned. |
| Also set `relhastriggers`, which `\d` needs before psql 18 | `TRUNCATE` would then fail, and `VACUUM` resets it. |

`ATTACH PARTITION` clones such rows and expects their triggers, so apply deletes a table's foreign keys before DDL on its structure. Adding them again in the background keeps a migration's cost from growing with their number.

The list travels as a comment on column -1. A class of its own would have broken the seed of a first-release replica from a newer peer. That seed was run and works.

`CHECK` constraints stay out. The executor enforces even a `NOT VALID` one, also for apply, the planner excludes tables by a valid one, and the expression can call a user's function. Hiding them from both (`relchecks = 0`) also hides them from `\d`.

Checked through the gateway: JDBC's `getImportedKeys`, `\d` of psql 18, and `pg_dump` 18.
