# A slow audit prevented all heartbeats

**Found by** an independent tester (a model), as a limit of [an earlier fix](audit-of-temporary-columns.md). While catalogs kept changing and an audit took over 3 s, replicas refused every read that demanded a freshness.

**Causes.** The wait for the audit counted against the heartbeat's timeout. Each retry probed again, and so waited for a newer audit. An audit also read the temporary and dead rows of `pg_attribute`.

**Fix.** The wait lies between the heartbeat's two statements, and has only the audit's timeout. Every 3 s it reports the delay in `status` and looks for a promoted standby.
The audit reads only permanent relations' columns, through the index.

**Tests.** `TestHeartbeatsContinueDuringSlowAudits` and `TestAuditReadsNoColumnOfATemporaryTable` fail without the fix.

**Wrong guess.** The second test first counted sequential scans, and passed without the fix.

**Cost.** While catalogs change, a heartbeat still waits for up to two audits. The audit was not timed again.
