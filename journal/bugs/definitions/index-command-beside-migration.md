# A migration queued behind a concurrent index command made replicas seed

**Found by** an independent tester (a model): an `ALTER TABLE` waited behind `REINDEX CONCURRENTLY` on PostgreSQL 17 or 18, and the primary "could not capture REINDEX".
A developer (a model) then reproduced it with `CREATE INDEX CONCURRENTLY`, also on a materialized view, and with a plain `REINDEX` of a partitioned table.

**Cause.** These commands release their locks before `ddl_command_end` fires, so the waiter already has the table. The trigger could not lock it to deparse the indexes, and any failure of the trigger causes a seed.
By PostgreSQL's source, `DROP INDEX`, `DETACH PARTITION` and `REFRESH` with `CONCURRENTLY` keep a lock in their last transaction.

**Fix.** The trigger first locks such a command's tables until the commit. If it cannot, it leaves them in `deferred_table`, and a relay describes their indexes once it gets the lock.
A `REINDEX` that has committed for more than 100 tables is not described, as before version 17, because its locks could fill the server's lock table.

**Rejected.** Ignoring every `REINDEX` would not cover `CREATE INDEX`, and replicas would miss an invalid index that `REINDEX` has repaired.

**Cost.** One more catalog query for each `CREATE INDEX` and `REINDEX`, not measured. A deferred index reaches replicas with the relay's next poll after the migration.

**Tests.** `TestIndexCommandEndsWhileAMigrationHoldsItsTable`, `TestConcurrentIndexBuildEndsWhileAMigrationHoldsItsMaterializedView`, `TestReindexOfSeveralTablesEndsWhileAMigrationHoldsOne`.
