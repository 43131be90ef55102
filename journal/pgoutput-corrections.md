# Where pgoutput's stream cannot be taken at its word

Each correction was removed on purpose to see whether its test notices.

| Correction | Without it |
|---|---|
| `pg_xact_status` of the surviving subtransactions at a stream's commit | Three tests commit rolled-back rows, on 14, 15 and 18. |
| `pg_xact_status` of a stream that is older than the connection | Chunks of a transaction that died in a crash arrive on 15 and 17. 18 discards them itself. |
| A stream's Relation messages become global at its commit | The next small transaction has an unknown relation. |
| ... but not over a newer global one | **No test fails**: 15.18 sends the definition again. The rule stays, because nothing in the protocol promises that. |
| The last status update has a zero flush position | The walsender does not end at a fast shutdown; only the relay's own watch ends it, after 5 s. |
| Asking whether a silent walsender is busy | The relay reconnects after 5 s, and the walsender would start its work again. |

**Wrong guess about the crash test.** Its first version passed without the correction. The walsender notices that a transaction is
dead only on a catalog cache miss, and a new connection's cache is empty. A commit to the same table before the dead transaction exposes the case.

**No wait for `in progress`.** A commit can be decoded before `pg_xact_status` shows it, indefinitely so when it waits for a synchronous
standby. Polling until `committed` would stall the stream with it. It is unnecessary: a backend records a subtransaction's abort before it
writes the commit record, so only `aborted` matters. The query also returns the server's start time, because after a failover
another server could answer it.

**The slot follows the log, not keepalives.** Confirming a keepalive's end of WAL is usual, but then a slot ahead of the log no longer
proves a gap. Confirming only logged commits made shutdown hang, hence the second update. Heartbeats keep an idle database's slot moving.

**A client cannot opt out of `synchronous_standby_names = '*'`.** The zero flush position removes the relay from the candidates between
updates, but every real confirmation would still release waiting commits. So the relay refuses to connect, and checks each second.

**Not solved.** A primary that is restored from a file copy on the same timeline, and has written past the log's end, looks valid. Decoding up to
the log's end to find a commit there would cost a second pass, and equal-sized heartbeats make a false match likely.

**Failover slots in tests.** Calling `pg_sync_replication_slots()` in a loop never produced a persistent slot under a steady heartbeat.
The synchronization worker did at once.

**Many subtransactions are slow in the walsender, and more so with smaller chunks.** One transaction with a million `EXCEPTION` blocks
(`SLIPSTREAM_TEST_EXCEPTION_BLOCKS=1000000`, PostgreSQL 15, one provisional run each, writing included) reached the replica in 109 s with
`logical_decoding_work_mem=64kB`, in 17 s with the default of 1 MB, and in 11 s through the WAL decoder. The likely cause, not profiled, is that
the server visits every subtransaction after each chunk. So the default is not the minimum.

**The busy check raced with the walsender.** A test run on a loaded machine reported `the primary has sent nothing for 5.021s` on a healthy
connection. The likely cause: a busy walsender reads its status updates after half of `wal_sender_timeout`, which is also our silence
timeout, so it can stop looking busy between the timeout and the query. The socket is now read once more, for 500 ms, before it is given up.
