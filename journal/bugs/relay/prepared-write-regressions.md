# Prepared writes differed from a standby's

**Found by** an independent tester (a model), as regressions of [preparing-a-write](../gateway/preparing-a-write.md). `CREATE INDEX` gave `40001` to a transaction that had prepared a write.
Inside a function, `EXECUTE` of a prepared `TRUNCATE` did nothing.

**Cause.** The store's analysis of a write takes a `RowExclusiveLock`, which blocks apply's index build. For other writes the store had prepared an empty statement.

**Fix.** In a transaction with a snapshot, the Parse, Describe or `PREPARE` of a write runs in a savepoint, whose rollback releases the lock and keeps the statement.
Instead of the empty statement, the store prepares a `CALL` that raises `25006`.

**Test.** `TestPreparedWriteKeepsNoLock`, `TestFunctionCannotExecuteAPreparedWrite`.

**Cost.** Three more commands for such an analysis.

**A regression of this fix.** An independent tester (a model) prepared a `TRUNCATE` before a transaction's first read, which then got `40001`: parsing the substitute `CALL` took a snapshot.
The substitute is now a `DO` block (`TestReadFollowsAPreparedUtilityCommand`).
At first, a command with declared parameters kept the empty substitute, because PostgreSQL rejects an unused parameter of unspecified type.
Such a parameter is now prepared as `text`, which is also the type that Describe reports for it.
