# A table that loses its key in an inaccessible schema rejects updates

**Found by** an independent tester (a model). It is not fixed, and no fix was built.

**Cause.** Slipstream's role is no superuser, and has lost `USAGE` on the schema of a published table. `ALTER PUBLICATION ... DROP TABLE` has to name the table, which needs that privilege at any time.

| Option | Verdict, by reading |
|---|---|
| `ALTER PUBLICATION ... SET TABLE` with all other tables | It locks every table in the user's transaction, and cannot name the schema's other tables. |
| Delete the row of `pg_publication_rel` | It needs a superuser. |

**Test.** `TestKnownIssueLostKeyInInaccessibleSchemaFailsUpdates`, expected to fail.
