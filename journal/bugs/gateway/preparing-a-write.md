# Preparing a write failed

**Found by** an independent tester (a model). A Parse message for an `INSERT` got `25006`, where a standby refuses only the execution.
An application that prepares all its statements on each connection could not start.

**Cause.** One check served Parse, Describe, Bind and Execute.

**Fix.** The store analyzes `INSERT`, `UPDATE`, `DELETE` and `MERGE`, as it already did for SQL's `PREPARE`, so their descriptions are the real ones.
It gets a [substitute](../relay/prepared-write-regressions.md) for the other writes. The gateway refuses their Bind, and an `EXECUTE` of their name.
An unnamed statement whose Bind follows at once still fails at its Parse, so a stale replica does not wait first.

**Test.** `TestWriteIsPreparedButNotExecuted`.

**Cost.** None measured.

**Remains.** By reading, a write that the store cannot rewrite, such as one to a view that needs an `INSTEAD OF` trigger, still fails at its Parse.

**Open.** An independent tester (a model) found two effects of this fix. A prepared write holds its table's lock, so `CREATE INDEX` ends that transaction.
A nested `EXECUTE` of a prepared `TRUNCATE` does nothing instead of failing (`TestKnownIssuesOfHandlersAndPreparedWrites`). The fix stays, because without it a client that prepares all its statements cannot read at all.
