# A query held the locks of an earlier transaction

Found by an independent tester (a model). DDL on one table cancelled an autocommit query on another, on a connection that had just read the first.

**Cause.** To save an import, the gateway ran both in one transaction of the store.

**Fix.** Only a query with the same sequence of identifiers reuses a block. A suspension now prevents reuse too.

**Not chosen.** A savepoint's rollback would release the locks, but adds a command to every point query.

**Test.** `TestQueryHoldsNoLockOfAnEarlierTransaction`.

**Cost.** A session that alternates between different short queries imports a snapshot for each. A pair took 173 µs instead of 141 µs (best of 8 runs of 100, one client, a loaded machine).
