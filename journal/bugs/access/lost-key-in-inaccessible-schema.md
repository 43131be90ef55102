# A table that loses its key in an inaccessible schema rejects updates

**Found by** an independent tester (a model). It is not fixed, and no fix was built.

**Cause.** Slipstream's role is no superuser, and has lost `USAGE` on the schema of a published table. `ALTER PUBLICATION ... DROP TABLE` has to name the table, which needs that privilege at any time.

| Option | Verdict, by reading |
|---|---|
| `ALTER PUBLICATION ... SET TABLE` with all other tables | It locks every table in the user's transaction, and cannot name the schema's other tables. |
| Delete the row of `pg_publication_rel` | It needs a superuser. |

**Test.** `TestKnownIssueLostKeyInInaccessibleSchemaFailsUpdates`, expected to fail.

**Two related cases are fixed.** Such a schema failed the first set-up, although `preflight` passed. Its unpublished tables are now refused alone.
Under the opt-out, a table that loses its key beside another transaction's lock on the publication gets `REPLICA IDENTITY FULL` until a relay resets it.
That cannot help an explicit `NOTHING`, or a generated column on version 18. Waiting for the lock was rejected: one client can hold both transactions.
