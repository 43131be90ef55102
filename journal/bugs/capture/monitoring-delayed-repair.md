# A monitoring session kept relays from repairing the set-up

**Found by** an independent test of the fix in [paused-restore](paused-restore.md): `monitoring-session-blocks-repair`.
After `DROP SCHEMA slipstream CASCADE`, no relay repaired the set-up while one connection polled `SELECT pg_catalog.pg_is_in_recovery();`. 4bb018a repaired it.

**Cause.** Every `SELECT pg_catalog.` and all DDL counted as a dump's statement. Each repetition restarted the 15 minutes, so the wait had no end.

**Fix.** A session does not count as a paused restore if it has called a function that no dump calls, or has named a temporary or unqualified table.
A limit on the total wait was rejected, because a restore can take hours.

**Test.** `TestApplicationSessionIsNoPausedRestore`.

**Remaining cost.** A session that keeps running a dump's kind of DDL still delays the repair while all event triggers are missing. `status` names its process.
