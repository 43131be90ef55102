# One idle reader kept a table unreadable for all

Found by an independent tester (a model). A client had read a table and stayed in its transaction. The table's catch-up, and then
each copy, waited for that client's lock in `TRUNCATE`, for up to an hour.

**Cause.** Only the main engine ended the readers that block it.

**Fix.** While a copy, a catch-up or the resolution of a rejected row runs, a monitor lists the sessions that block theirs. After 100 ms
it ends a reader's transaction with 40001, as DDL does. It also terminates a vacuum or a concurrent index build, which can itself be waiting for a reader.

**Test.** `TestUnreadableTableWaitsOnlyForItsOwnWork`.

**Cost.** `resync` now ends the open transactions that have read its table.
