# Options for open issues of capture

**A numeric scale that is changed in the catalog.** A seed's `COPY` passes the column's modifier to the input function, which pads the value.
In an experiment, a store returned the primary's 1.50 after the value was written while `atttypmod` was -1 and the modifier was then restored.
That was not built into seeds: apply's own writes of such a value, table copies and generated columns would all need the same care.

**pgoutput waits for an open `ALTER TYPE`.** The walsender locks the composite type to send a value.

| Option | Verdict |
|---|---|
| The text format | In an experiment on 18 it waited too, as did a new session that only cast a literal to the type. |
| A column list without the value | It passed in that experiment, but the row is then incomplete, and a table copy needs the same lock. |
| `lock_timeout` in the walsender, and then a summary of the transaction | Each commit with such a value would cost a reconnection and a table copy, which waits for the same lock. |

So no SQL interface yields the value before the lock is released, and commit order forbids passing it. Only the WAL has it.

**Uninterrupted role changes without a superuser.** A replica may publish a position only if it knows the roles at that position. Decoding shows no row of the role catalogs, so only snapshots do.
If a role commit lies between every snapshot and the position, histories with and without a revocation there look the same. Only a pause or a lock excludes that, and `LOCK TABLE` needs a privilege on those catalogs.

**A savepoint rollback beside DDL.** The walsender has discarded the catalog snapshot that the stream needs, and only a new decoding rebuilds it. [The options](../../decisions/sources/pgoutput-corrections.md#decoding-again-only-what-depends-on-the-ddl) were not tried again.
