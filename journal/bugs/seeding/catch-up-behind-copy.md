# A catch-up waited for the copy of another table

Found by an independent tester (a model). While one table's copy waited for an open writer, a table with a backfill of one second
stayed unreadable for just as long.

**Cause.** One goroutine ran copies, their retry delays and catch-ups in turn. Their sessions shared one name, by which each ended all earlier ones.

**Fix.** Copies and catch-ups have two goroutines each, with their own names for sessions and prepared transactions. A copy leaves out the
tables that another one has, or whose backlog is queued or running. The second copy gives up its wait for writers when a further table needs one.

**Test.** `TestUnreadableTableWaitsOnlyForItsOwnWork`.

**Cost.** The store reserves connections for three more engines, and a replica can use two of the four admissions to the primary.
A third long copy, or catch-up, still waits for one of two.
