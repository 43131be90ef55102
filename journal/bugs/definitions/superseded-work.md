# A commit repeated work that its own transaction had discarded

**Found by** an independent tester (a model).

**Symptom.** One transaction with 1,000 times `CREATE TABLE AS` and `DROP TABLE` stalled all tables for 38 s, and one with 1,000 `REFRESH` commands for 78 s.

**Cause.** Each iteration created and installed a shadow table, and took 60 to 70 statements on the store. None of them dominated.

**Fix.**
- A commit omits the rows and shadow tables between an emptying or load of a table and its last truncation, load or drop. The store's table is empty or not ready in between.
- Rows that the same chunk discards get no shadow table.
- Consecutive schema changes that only create, alter and drop the same relations are skipped, and so is a refresh that the next one repeats exactly.

With 1,000 iterations on four shared CPUs, those two loops and `CREATE`, `INSERT`, `DROP` then delayed the replica by 0.3 to 1.0 s on both sources.

**Failed attempt.** In a loop of `CREATE INDEX` and `DROP INDEX`, listing the table's indexes took over a third of the store's time. Forcing its join order did not help.
The presumed cause is the transaction's own dead rows in `pg_index`.

**Test.** `TestSupersededCommandsAreNotReconciled`.

**Cost.** One lookup for each skipped drop.

**Open.** Other DDL is applied one command at a time, and so are those loops if they also contain other DDL, or rows of other tables that are left to the commit. 1,000 iterations took:

| Loop | Primary | Replica |
|---|---|---|
| `SET DEFAULT`, `INSERT` | 3 to 4 s | 8 s |
| `CREATE TABLE ... PARTITION OF`, with the store's statements logged | 18 s | 37 s |
| `TRUNCATE`, `INSERT`, `CREATE INDEX`, `DROP INDEX`, likewise | 8 to 15 s | 28 to 43 s |

300 `ADD ATTRIBUTE` commands took 9 s on the primary, where they are quadratic, and delayed the replica by 1.7 s.
