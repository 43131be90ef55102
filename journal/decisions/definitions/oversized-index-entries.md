# Index entries that fit only on the primary

Problem: `repeat('a', 500000)` fits into a B-tree entry with lz4, and takes 5,744 bytes with pglz, against a limit of 2,704. A store used pglz, took the error for divergence and seeded, and the seed failed in the same way.
A replica-only index had the same effect on any long value.

| Option | Result |
|---|---|
| lz4 everywhere | Rejected unbuilt: other values fit only with pglz. |
| Give each column of the store an explicit method | Rejected unbuilt: an index on an expression uses the session's default. |
| Mirror `attcompression`, and set the default with `ALTER SYSTEM` | Chosen. A reload reaches apply's open sessions, which `ALTER DATABASE` would not. |
| On an error, try the other method | Rejected unbuilt: a column can hold values of both kinds. |
| On an error, drop the index and let maintenance build it again | Chosen. The build's failure then names the right index, although the error for an entry above 8 KiB names none. For the key's index the table is refused. |

Two loops had to be closed:

- Maintenance could build the index before apply repeats the write. It now waits for a heartbeat.
- The failing transaction can itself create the table, so there is nothing to drop. Such a table is copied instead, and the copy meets the error when the table exists.

With the supervisor's backoff, the eight errors of `TestOversizedIndexEntryCostsOnlyItsIndexOrTable` took 10 s, so the error resets it.

Not covered: a session of the relay that started before `ALTER DATABASE ... RESET default_toast_compression` reports the old default until it reconnects.

The same path serves two other errors that are no divergence. A failure inside an index method is recognized by the source file that the error names, because its SQLSTATE is `XX000`.
A violated partition constraint, which another collation library can cause, makes the replica copy the table, and the copy refuses it if it fails too.

## Resulting rules and constants

An index entry must fit into a third of a page after compression, so a store compresses as the primary does: by each column's `COMPRESSION`, and else by the
`default_toast_compression` of the primary's server or database. `--store-setting default_toast_compression=...` overrides the latter.

A value can still be too large for a store's index: if its session or role has set another method, if the method has changed since it was written, or if only the replica has the index.
GiST, SP-GiST, GIN and BRIN can also fail on a value that they took in another order on the primary.
The replica then resumes without a seed, and `status` gives the reason:

| Index | Effect |
|---|---|
| Not the key's | It is dropped and built again, and left out if that fails. To retry, rename it on the primary. Above 8 KiB, the table's other indexes on variable-length values are built again too. |
| The key's | The table is not replicated until its next `ALTER TABLE`. |
