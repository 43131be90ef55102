# Options for three open issues of capture

None of these notes is a proof that no fix exists.

**A numeric scale that is changed in the catalog.** A seed's `COPY` passes the column's modifier to the input function, which pads the value.
In an experiment, a store returned the primary's 1.50 after the value was written while `atttypmod` was -1 and the modifier was then restored.
That was not built into seeds: apply's own writes of such a value, table copies and generated columns would all need the same care.

**A catalog write that ordinary DDL follows in its transaction, on the wal source.** The decoder cannot see where a command starts, so a description also clears earlier writes.

| Option | Verdict, by reading |
|---|---|
| Treat every commit with DDL as undescribed | Reads would wait for an audit after each DDL commit. |
| Emit a logical message at each command's start | Not built. Consumers of other slots could receive it, and each nested command would cause an audit. |

**pgoutput waits for an open `ALTER TYPE`.** The walsender locks the composite type to send a value.

| Option | Verdict, by reading |
|---|---|
| The text format | `record_out` looks up the same tuple descriptor as `record_send`. |
| `lock_timeout` in the walsender, and then a summary of the transaction | Each commit with such a value would cost a reconnection and a table copy, which waits for the same lock. |
