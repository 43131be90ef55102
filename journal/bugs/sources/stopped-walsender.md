# A stopped walsender is never replaced

**Found by** an independent tester (a model). After `SIGSTOP` of a relay's walsender, replicas without another relay stayed stale until it resumed (66 s were tested). No read was wrong.

**Cause.** The process keeps the relay's slot, and `pg_terminate_backend` does not end a stopped process. The wal source reconnects and gets `55006`.
The pgoutput source logs nothing, because a walsender that reads no status update looks like one that is busy decoding.

**Open.** No fix was attempted. A relay would have to continue on a copy of its slot, and tell a stopped process from a busy one through SQL.

**Test.** `TestStoppedWALSenderIsReplaced` is expected to fail.
