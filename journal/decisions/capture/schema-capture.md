# Capturing schema changes

Problem: replicas must follow any DDL in commit order, without compiled code on the primary, and without ever failing a user's statement.

## What to send

| Option | Result |
|---|---|
| Statement text | Rejected unbuilt: it depends on `search_path`, runs user code on the store, and fails once constraints differ there. |
| `pg_dump` for seeds, descriptions for changes | Rejected unbuilt: two mechanisms that must agree on what the store leaves out. |
| The whole table's description after each command | Rejected by counterexample. `REVOKE (column)` and `ALTER INDEX RENAME` do not lock the table, so a concurrent `ALTER TABLE` that commits later would undo them. Under `REPEATABLE READ` the trigger reads an old catalog. |
| Descriptions stored on the primary, sending differences | Rejected unbuilt: two DDL transactions would conflict on our rows. |
| One description per catalog row, only for rows whose `xmin` is the trigger's own transaction | Chosen. PostgreSQL already serializes the writers of a row. |

Indexes and inheritance links break the rule: `ALTER COLUMN TYPE`, `REINDEX CONCURRENTLY` and `DETACH` replace or remove them without a report. A touched table
therefore lists its members, with the snapshot, and the store prunes only what that snapshot could see. `TestRandomConcurrentDDL` passed 70 runs, 30 of them with
`REPEATABLE READ` sessions mixed in.

## Wrong guesses

- *Publishing a table only affects `UPDATE` and `DELETE`.* It also makes `SET UNLOGGED` fail, and `SET EXPRESSION` on a virtual column. The start trigger gets no object,
  so it matches the statement's text. The regression suite then found `ADD COLUMN ... VIRTUAL, ALTER ... SET EXPRESSION` in one command.
  `DROP INDEX CONCURRENTLY` of a replica identity index needs a relay's help (`schema-concurrent-commands.md`).
- *A label rename is safe with a barrier.* Binary enum values are labels, and the rename locks no table, so an open transaction can arrive later with the old label; after a swap it
  would be silently wrong. Always copying the tables is costly, and locking them for the whole DDL transaction can deadlock a writer. A deferred trigger locks them just before
  commit, for at most 0.1 s each, and only busy tables are copied.
- *`enable_seqscan = off` keeps the trigger proportional.* On 14 and 18 the planner still read much of `pg_depend` or `pg_constraint` through an index: 7,624 catalog rows with 200 tables,
  9,034 with 400. `OFFSET 0` fences fixed it, and a test now counts rows.
- *Any failed object plus any newer DDL should restart a seed.* One index on a user function and a periodic `TRUNCATE` could then prevent seeding for good. Only renames spoil
  deparsed text; every other change is repaired by its own payload.
- `encoding/json` replaces invalid UTF-8. The first fix missed embedded structs.

## Cost (provisional: PostgreSQL 15, a shared machine at load 40, means of 50, before the last trigger changes)

| Command | Without triggers | With, 0 tables | With, 3,000 tables |
|---|---|---|---|
| `CREATE TABLE` | 2.0 to 2.2 ms | 5.9 ms | 4.2 ms |
| `ADD COLUMN` | 0.3 to 0.4 ms | 2.8 ms | 2.1 ms |
| `GRANT` (scans `pg_class`) | 0.2 to 0.3 ms | 2.2 ms | 5.8 ms |
| `CREATE TEMP TABLE` | 0.7 to 0.9 ms | 1.6 ms | 1.2 ms |

A session's first DDL takes about 30 ms, to compile and plan the trigger. An idle role poll takes 1 to 2 ms.

## PostgreSQL's regression scripts

Run by schedule group, four at a time, with a relay and a replica attached. After each group every table was compared, and each view once. Counts are distinct
tables, partitioned ones included. "FULL" adds an event trigger that gives keyless tables `REPLICA IDENTITY FULL`. The 15 runs lacked the suite's C library.

| Run | Scripts | Tables that match | Refused with a reason | Wrong | Seeds after the first |
|---|---|---|---|---|---|
| 15, WAL | 217 | 88 | 527 | 0 | 0 |
| 15, pgoutput, FULL | 217 | 585 | 30 | 0 | 0 |
| 18, pgoutput | 231 | 106 | 620 | 0 | 0 |
| 18, WAL, FULL | 230 | 654 | 72 | 0 | 0 |

Two views differ by nature: one selects from `pg_class`, and one uses `TABLESAMPLE`. In the runs without FULL, no error on the primary appeared or vanished. Apart from `\d` naming the
publication, four scripts print other output: `alter_table`, `event_trigger`, `opr_sanity` and `publication`, which list locks, triggers, functions and publications.

Failures fixed on the way: the hash index of a 1,100-column keyless table exceeded a `pg_index` row and looped through seeds; a user's base type stopped the WAL decoder; a `_RETURN` rule
caused a seed. Not fixed: `encoding` writes invalid UTF-8 through a C function, which causes a seed when its table is published, so the last run skips it.

### Second run

`TestRegressionScripts` now does this, always with FULL, and also compares right after a seed. Each row ran in five or six pieces: the groups before a piece precede its seed.
Counts are those of the last piece, without partitioned tables. Views that read catalogs, the clock or samples are skipped, and the scripts' output is not compared.

| Run | Tables that match | Refused with a reason | Views that match | Wrong, in any piece | Seeds after the first |
|---|---|---|---|---|---|
| 15, pgoutput | 517 | 28 | 40 | 0 | 1 |
| 15, WAL | 517 | 28 | 40 | 0 | 2 |
| 18, pgoutput | 580 | 67 | 43 | 0 | 1 |
| 18, WAL | 580 | 67 | 43 | 0 | 1 |

One seed in each run is intended: `alter_table` moves a table into `pg_catalog`. The other was a race. `CREATE INDEX CONCURRENTLY` holds no lock when its trigger fires, so
the trigger and a relay can both publish a deferred table, and the trigger reported the duplicate as a failure. It now accepts the other's result.
