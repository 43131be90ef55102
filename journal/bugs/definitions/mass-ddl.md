# Loops of DDL in one transaction stalled all tables

**Found by** an independent tester (a model). An [earlier fix](superseded-work.md) left these loops open.

**Causes and fixes.** `pg_stat_statements` and `perf` on the store showed these:

| Cause | Fix |
|---|---|
| Each dropped index stayed on its table until after the commit, so that readers could finish, and slowed down every later command. | An index that a run of additions creates and drops is never built. Beyond eight retired indexes, one from the same transaction is dropped at once. |
| Each new table invalidated all plans, so the session planned its 40 statements again. | One invalidation for each transaction |
| Each new partition read the links of all its siblings to find the default one. | A partial index (migration 150) |
| `ATTACH` and `DETACH` compared each stored link with each listed one. | A hashed comparison |
| Each command on a table replaced its change guard. | One guard for each transaction |
| Each `CREATE` and `DROP` of a table, view or sequence had its own reconciliation. | Consecutive ones share one. |
| `CREATE UNIQUE INDEX` described all the transaction's earlier ones on that table. | Only those of constraints and the replica identity are repeated. |

**Tests.** `TestConsecutiveCreationsAndDropsAreReconciledTogether`, `TestLoopOfCommandsLeavesBoundedWork`.

**Cost.** A loop of `CREATE INDEX` and `DROP INDEX` can end its table's readers, as it does on a physical standby.

**Measured.** Seconds for 1,000 iterations on three CPUs of a machine with a load average of 40 to 130. They are single runs, most with `pg_stat_statements`, and vary by a factor of two.

| Loop | Primary | Replica before | After |
|---|---|---|---|
| `CREATE INDEX`, `DROP INDEX` | 6 to 9 | 46, 51 | 0.1; 2.1 with a `TRUNCATE` and rows |
| `DROP TABLE`; of partitions | 2 to 3 | 6.3; 9.5 | 2.1; 2.3 |
| `CREATE VIEW` | 6 to 8 | 7.8 | 5.2 |
| `CREATE TABLE ... PARTITION OF` | 9 to 15 | 24, 28 | 16, 22 |
| `ATTACH`; `DETACH` | 15 to 29 | 23; 13 | 11; 16 |
| `CREATE TABLE`, `INSERT` | 12 to 13 | 25 | 21 |
| `SET DEFAULT`, `INSERT` | 5 to 7 | 10 | 11 |

**Open** until a [later fix](partition-loops.md) of some: the last four still exceeded 10 s. For new partitions, PostgreSQL's own `CREATE TABLE`, `CREATE INDEX` and `ATTACH` take 6 s of the 16, so only applying DDL before its commit could bound the delay.
Before these changes, `ADD ATTRIBUTE` took 121 s on the primary and 19 s on the replica, `ADD COLUMN` with a row each over 40 s, and 2,000 renames of one index 10 s. The first two remain quadratic.
One `GRANT` on 1,000 tables took 1.6 s, and `DROP SCHEMA` 5.5 s.
