# A client's cursor kept a refreshed view unavailable

Found by an independent tester (a model), by reading. On pgoutput, `REFRESH MATERIALIZED VIEW CONCURRENTLY` is followed by a copy that keeps the old rows for older transactions.
If one of them had an open cursor on the view, every new read failed with `55000` until that cursor moved.

**Cause.** A copy ends with `VACUUM (FREEZE)`, which waits for each pinned page that has rows to freeze. Until copies kept old rows, no reader could have a pin.

**Fix.** A second session cancels that vacuum when it waits for a pin, and autovacuum does the rest. The vacuums beside the copy's ranges skip such a table.

**Rejected.**
- `lock_timeout` does not cover a pin, and a `statement_timeout` would have to grow with the table.
- A vacuum without `FREEZE` skips pinned heap pages, but still waits for each leaf of a B-tree.
- Without any vacuum, a view that is refreshed every second would hold 60 copies of its rows before autovacuum's next visit.

**Test.** `TestCursorDoesNotDelayTheCopyOfAConcurrentRefresh`.
