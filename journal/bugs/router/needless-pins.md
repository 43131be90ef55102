# Sessions were pinned for other sessions' code

**Found by** the independent tests of 4bb018a: `unrelated-function-pins-sessions-and-exhausts-pool`, `trigger-with-dynamic-update-exhausts-primary-pool`, `read-only-transaction-makes-all-later-writes-fail`,
`postgis-topology-pins-every-routed-session`, `closed-held-cursor-keeps-session-pinned` and `closed-cursor-still-pins-its-session`.

**How it showed.** Idle sessions filled the pools, others got `53300`, and a pinned session could not write again. Nothing was logged.

**Cause.** A pattern for a computed `SET` also matched `' SET ' || column` and `RAISE 'Set quantity'`, and one match anywhere in the database counted for every session.
Only a query with effects refreshed the list of held cursors. A failed export pinned without a message, and so did `set_config($1, $2, false)` on the primary.

**Fix.** A lexer finds `SET` where a command starts. Replicas take computed names from the trace, so `SET` in a `DO` block or in dynamic SQL pins no more.
On the primary a pin needs a path from the session's own statements to the code, and bound names count as constants. A gateway lists its held cursors after each transaction while it has any.
Each pin is logged and counted by its cause.

**Tests.** `TestAssignmentsInCode`, `TestBackendHandOver` (tenants, closed cursors), `TestStateOnPrimary` (settings, failed export), and the generator `closed cursors`.
