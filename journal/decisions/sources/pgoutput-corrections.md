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

## A stream that misses a schema change

The random test of the WAL decoder had seen pgoutput send wrong columns on 15 and 16. The guess was that the layout hash would always differ and force a seed,
and that 17 and 18 were not affected. Both were wrong.

**Cause**, found by reading `ReorderBufferProcessTXN`. A commit that changes the catalog queues a new snapshot among the changes of every open transaction. If a catalog lookup
finds that the subtransaction being streamed has since been rolled back, the server ends the chunk and discards all queued changes, that snapshot included. The transaction's
later rows are decoded with the catalog from before the DDL.

`TestStreamThatMissedConcurrentDDLIsDecodedAgain` does this on purpose. Without the correction, on 14, 15, 17 and 18 alike (16 was not run):

| Concurrent DDL | Result |
|---|---|
| `DROP amount, ADD amount int` | **A wrong row with the right layout hash**, which no replica could notice |
| `ADD extra int` | A row without that column |
| `VACUUM FULL` | The walsender fails, since it cannot map the table's file |

| Option | Verdict |
|---|---|
| Put column numbers in the layout hash | A Relation message has none. |
| Never stream | Gives up the reason for the product on managed services. |
| Decode again every stream that overlaps DDL | Any migration during a rebill would cost the whole rebill. |
| Detect the discarded snapshot | Chosen. Stream Stop carries the LSN of the last change that was processed, and the queued snapshot has the LSN of its commit. A chunk that follows such a commit but ends before it has lost the snapshot. |

At that stream's next chunk or commit, or at a decoding error of the walsender, the source reconnects without streaming, passes the primary's present position, and reconnects with streaming.
The server does not stream what precedes a connection's start, so the same place does not fail again.

A new connection does not know which earlier commits changed the catalog, and assumes that the last one did. So a large transaction that is idle across a reconnect can be decoded again needlessly.

**The first version of the detection had a hole.** One of 16 random runs with a lagging, streaming reference still had a wrong layout. The server queues the snapshot before it sends the DDL's commit,
and the queueing itself can exceed the memory limit. The cut chunk then *precedes* that commit. So the chunks since the previous commit are examined too: a cut one ends at a change that was not sent.
A case of the test reproduces that hole on 15 and 18.

With both rules, 24 of 24 random runs of 2,000 transactions passed on 15, 16 and 18, with 15 to 41 fallbacks each. They used 64 kB chunks, ten times the usual share of bulk inserts, and a
fallback cut to 600 kB of WAL so that streaming kept resuming. In 31 of 32 runs of 4,500 transactions, the reconnections took longer than the 125 s timeout, so those show nothing.
This is evidence and no proof that the server has no further cause. The detection sees only DDL that has a schema-change row or is a `TRUNCATE`.

## Decoding again only what depends on the DDL

**Problem.** The rule above reconnected twice for any stream that had missed any commit with a schema-change row, the relay's own audit included. Each connection decodes every open transaction from its start.
The chaos workload has such a stream about once a minute, although its streams never write the table that its DDL alters.

**The exact condition**, from `reorderbuffer.c`, `snapbuild.c` and `pgoutput.c` of 18.6; 14.23's `reorderbuffer.c` differs in nothing that matters here. A chunk is interrupted only by a catalog scan for a (sub)transaction that has already aborted.
The stream keeps its old snapshot until it processes a later one. That snapshot is still right for every catalog row that the missed commits did not write.

| Option | Verdict |
|---|---|
| Make the walsender refresh the snapshot with a catalog commit of ours | The walsender is behind, so the affected changes are already in the WAL before that commit. |
| Repair one stream through a second slot | Its commit, and every later one, would wait for a second decoding from the same restart position. |
| Let replicas copy the table again | The walsender's caches are shared, so a stale entry can reach other transactions. |
| Suspect a chunk only after a Stream Abort | That message is omitted if the interruption is at the last change of a spilled subtransaction. |
| Compare what the stream sends with what the missed commits changed | Chosen. `schema.FindImpact` reads that from the payload. |

| Missed commit | The stream is decoded again |
|---|---|
| Changed or truncated a table | At that table's Relation message or row |
| Changed an enum, domain or extension | At a table with a type that is not built in |
| Changed any columns | At a table whose types contain a row type; the primary is asked |
| Published a table, as `CREATE TABLE` does; or precedes the relay's start | At its next chunk, because omitted rows cannot be seen |
| Any other DDL | If the stream has DDL of its own. It could see two versions of one `pg_class` row. |
| One that the stream does not show, such as `CLUSTER` | At DDL of its own after a rollback that can have interrupted a chunk |

The last row closes a hole that the earlier rule had too. After a missed `CLUSTER`, the stream's own `ADD COLUMN` gave a wrong row on 14, 15 and 18. That rule needs the Stream Abort, so it misses the omitted one.

Four smaller changes remove false alarms and work. Their gains were not measured separately.

- A chunk that ends with a row is complete unless `pg_xact_status` reports that row's subtransaction as aborted.
- A chunk before a commit is harmless if the stream's next chunk starts before that commit. Without this, an ordinary large migration reconnected with no rollback at all.
- The source remembers the commits across its reconnections.
- If a commit has followed the rollback, one streaming connection replaces the two.

**Measured** with `slipstream-lab chaos --full-load --source pgoutput --rate 2500 --rows 1000000 --replicas 2 --omit-rewrites --faults 0 --warm-up 150s --seed 6003 --primary-setting max_wal_size=3GB`, on 32 cores and PostgreSQL 15, with 1 to 2% of steal time:

| Build | Load | Fallbacks of each relay | Freight reads refused | Largest slot lag | Violations |
|---|---|---|---|---|---|
| dee4a1f | 237 s: the replicas were never fresh enough to end the run | 3 | 8,749, in 188 s | 24.1 s | 310, of P3 and P5 |
| ff0d6d3 | 164 s | 0 | 1,976, in 44 s | 8.5 s | 0 |

Each build ran once. The rules about a stream's next chunk and about commits that the stream does not show came after ff0d6d3.

**The remaining refusals are the walsender's capacity.** Replicas lagged as much as their relay, only during and just after rebills, and the lag grew above about 20 MB/s of WAL. The walsender then used 93% of a core:
42% of its samples were in `send`, once for each row, and 21% in its poll for replies, once for each WAL record. The lab's proxy lies between it and the relay, so [pacing](pgoutput-reader.md) cannot reach it.
The logs of the earlier runs with up to 385 refusals are gone, so it is not known which of the two causes they had.

**The random test** stops the walsender during each round, and compares every decoded row with its writer's `RETURNING`. Its first form passed 40 seeds on each of 14, 15 and 18, but noticed the removal of the table rule in only 2 seeds of 10.
Its present form forces the interruption, and passed 10 seeds on each version with about 25 reconnections a seed. With one rule removed, this many of 5 seeds failed on 15:
tables 5, chunks before a commit 3, types 1, publication 1, own DDL 0. The deterministic tests notice the first four too, and have cases for own DDL.

Two of its failures were not this defect. A walsender that sends a composite value waits for an open `ALTER TYPE`, which deadlocked the single-threaded test. And a row that was written before a concurrent change of its type
can be sent in the later format, which is why replicas copy such a table again.

## `unexpected duplicate for tablespace 0, relfilenode`

The random test met this error of the walsender once, on 15, also without streaming.

**Wrong guesses:** the workload's `VACUUM FULL pg_class`, and the temporary relations that PostgreSQL's commit "Ignore temporary relations in RelidByRelfilenumber()" deals with (the server had that fix).

**A cause that reproduces it** on 14, 15 and 18: a subtransaction changes a table's `pg_class` row and rolls back, the discarded version is vacuumed, and a later command of the same transaction reuses its item pointer.
Decoding keeps the first command ID for that pointer, so an earlier row change sees both versions. On 14 and 15 a heap-only update does not show it. The random test has all these steps, but its one failure cannot be replayed.
It is PostgreSQL's bug 19555, fixed by "Reorderbuffer: handle catalog-change-bearing aborted subxacts better" in 14.25, 15.20, 16.16, 17.12 and 18.7. That commit knows only of assertion failures, and thinks wrong output possible.
An attempt to get a wrong enum label that way failed.

No connection can pass that transaction. The relay retried for good, with the error in its status, until the slot exceeded `max_slot_wal_keep_size` and all replicas seeded again. It now declares the gap
after three equal internal errors at one position. Other error classes are still retried: their causes, such as a missing function, would recur with a new slot.

## The fallback after a decoding error

Before 14.25, 15.20, 16.16, 17.12 and 18.7, pgoutput can fail with `unexpected duplicate for tablespace` on a transaction that rolls back DDL to a savepoint and then runs more DDL.
Replicas then copy the tables that it wrote. That needs version 15 or later, and a physical replication connection in `pg_hba.conf`.
Otherwise, after three equal internal errors at one position, the relay logs the reason and starts a new slot, and replicas that no other relay covers seed again.
