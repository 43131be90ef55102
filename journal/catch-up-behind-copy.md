# A catch-up waited for the copy of another table

Found by an independent tester (a model). While one table's copy waited for an open writer, a table with a backfill of one second
stayed unreadable for just as long.

**Cause.** One goroutine ran copies, their retry delays and catch-ups in turn. Their sessions shared one name, by which each ended all earlier ones.

**Fix.** Copies have one goroutine and catch-ups two, each with its own name for sessions and prepared transactions. A copy leaves out the
tables whose backlog is queued or running.

**Test.** `TestUnreadableTableWaitsOnlyForItsOwnWork`.

**Cost.** The store reserves connections for two more engines. A third catch-up still waits for one of two, and a copy for the running copy.
