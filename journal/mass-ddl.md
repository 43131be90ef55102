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
