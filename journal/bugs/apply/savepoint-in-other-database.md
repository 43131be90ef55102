# A savepoint in another database stopped a new decoder

Found by an independent tester (a model). A relay started its log while a transaction of another database was in a savepoint that had written. That transaction
then created a role, and its commit stopped the WAL decoder with `were attributed to transaction`.

**Cause.** The start waits for no transaction of another database, so the decoder never saw the record that names the savepoint's top level. It opened the
savepoint as a transaction of its own, to note the write to a shared catalog.

**Fix.** A commit or abort closes each such transaction among its subtransactions, and a commit takes over the write, so that it is still marked as a role change.
One with any other write remains an error.

**Test.** `TestSavepointOfOtherDatabasePrecedesStart`, with a commit, an abort, a rollback of the parent savepoint and a later savepoint.

**Cost.** One map lookup for each subtransaction of a commit or abort.
