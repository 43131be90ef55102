# A cursor stayed usable after a refused FETCH

Found by an independent tester (a model). A `FETCH` over a function with `SET slipstream.max_staleness = 0` got 72000. After
`ROLLBACK TO SAVEPOINT`, the next one skipped the refused rows and returned stale ones. No release has this bug.

The store had run the `FETCH` successfully, so it did not mark the portal as failed, and the gateway closed only `WITH HOLD` cursors.

In a transaction with a savepoint, an error of the gateway now closes the cursor of a `FETCH` or `MOVE` and the portal of an
Execute message. If a function may have moved a cursor, whose name is unknown, it closes all of them.

Test: `TestRefusedFetchClosesItsCursor`. Cost: the next use of the cursor, also `CLOSE`, gives 34000, where a failed portal gives 55000.
