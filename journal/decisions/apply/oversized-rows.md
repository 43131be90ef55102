# Rows above 1 GiB

A value has at most 1 GiB, but a row can have many. A protocol message, a line of `COPY` and a tuple in memory are limited to 1 GiB too. With two values of 550 MB in one row,
apply failed for good with `invalid message length`, and on pgoutput the walsender failed at the same transaction for good.

| Option | Result |
|---|---|
| Apply the row one column at a time | Rejected unbuilt. A frame of the log holds 2 GiB, the relay would need the whole row in memory, and it adds a case to apply. |
| Refuse the table | Kept as the last resort. Nothing would notice that the row is gone, so the table would need an operator. |
| Replace the change by a request to copy the table, and make copies able to move such a row | Chosen. Seeds need the second part anyway. |

The request is the existing `busy` event, because a replica of d656498 would ignore a new class of event and lack the row.

A block range that fails for a row's size is copied again, each column with its `ctid` into a temporary table. `INSERT ... SELECT` then passes TOAST pointers and never forms the flat row.
A wrong guess: a test of the last resort used a compressible value in a column with `STORAGE PLAIN`, and that copy succeeded.

pgoutput offers no way past the transaction that tells which tables it wrote: a publication is read as of the WAL position, and a later start position omits the whole transaction.
Copying every table is a seed, so the relay reports a gap. It first decodes without streaming, because the transaction may abort.

That seed was later counted as a bug. The relay now reads the transaction from the physical WAL, like [an undecodable one](../../bugs/sources/undecodable-transaction.md), and requests copies of its tables.
The `Begin` message before the error identifies it. Test: `TestRowAboveTheMessageLimitBecomesACopyRequest`. The gap remains on PostgreSQL 14 and without a physical replication connection.
The copy itself stays: no statement of the store can receive such a row.

Not tried: a single value whose binary form exceeds 1 GiB, such as a very large array. By reading, its table is refused.

## Resulting rules and constants

PostgreSQL's messages hold at most 1 GiB. Seeds and table copies transfer a larger row one column at a time. Sizes are those before compression.

| Case | Effect |
|---|---|
| A change writes 512 KiB or more to one row | The store uses lz4 unless the column names a method, so `pg_column_compression` and `pg_column_size` can differ. A value of 200 MB delays later commits by 3 to 7 s. |
| A view, function or expression has over 32 MiB of text, or 160 MiB in parsed form | Its object raises the reason. Such a default is omitted, and such a comment is replaced by the reason. |
| A change writes more than 1000 MiB to one row | Replicas copy the table, which is unreadable meanwhile. |
| A change has more than 1 GiB, and the source is pgoutput | The primary cannot send that transaction, so replicas copy the tables that it wrote. On PostgreSQL 14, or without a physical replication connection, the relay starts a new log, and replicas that no relay with the WAL decoder covers seed again. |
| A copy cannot transfer or store a row | The table is not replicated until its next `ALTER TABLE`, and `status` gives the reason. |
