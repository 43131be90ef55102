# Writes through a router

## Problem

An application needed two addresses, and 27 lines to read its own write, which took 11 ms. The primary is stock PostgreSQL: it sends none of the reports
with which a gateway tells the router what a statement did, and it accepts no ticket.

## Decisions

**The router logs in with the client's SCRAM key.** The replica has the primary's verifier, so it recovers the client key from a correct proof, as PgBouncer does.
A shared login with `SET ROLE` can be undone by any client. Asking for a cleartext password breaks channel binding. The ticket design had avoided keys,
so only a router with `--primary` asks for them, and only for a client that has proven its password.

**Text decides what it can, and a replica the rest.** Sending everything to a replica first needs no classifier, but each write then waits about 3 ms for the previous
one to replicate, and fails while the replicas are stale. Text alone misses dynamic SQL. So the router's lexer sends evident writes and functions whose source
writes, and a replica's refusal moves the rest. A wrong guess costs only time, with one exception: a handler can swallow `25006`, and the write would be lost.
The gateway therefore refuses a statement that has both a handler and a word that writes.

**State is read lazily.** Reading it after each transaction would cost more than the transaction:

| After a transaction | Time on a busy machine |
|---|---|
| Settings, statements, locks, cursors, channels and temporary objects | 2.5 to 2.6 ms, half of it `pg_settings` |
| A digest of the same, with only the settings that the session has or that can change a result | 0.9 to 1.0 ms |
| The position alone, as a fast-path call | One round trip, during which the client already has its response |

The position is read each time. The digest is read when the session leaves for a replica or has been idle for 50 ms, and everything only if the digest has changed or the session's own SQL assigns settings.
A session whose connection ends before that must end too, because its state is unknown.

**A connection stays with its session until the pool is full.** `currval` can be neither read out nor restored. Pinning each session that has used a sequence would pin
every writer. So the values survive unless another client needs the connection, and a session that has called `currval` once keeps it.
With 60 pgbench clients on 10 connections, 435 to 669 transactions a second passed, against 1,461 for 10 clients. Each hand-over costs an export, a reset and new plans.

**A role's write is a position and a time.** Adding it to the session's own position would end all the role's sessions after a failover that has lost it. A replica on the same run of the primary
waits for the position, and any other for a heartbeat after the time. The time also covers `COMMIT; BEGIN`, after which no position can be read.

**An outage is the absence of heartbeats.** High staleness alone also describes a replica that is catching up, for which waiting works. The silence is counted while the replica runs,
so its own pause is none. A read is refused at once only after an equal one has waited in vain, so that a short stall of the relay causes no error.

## What failed

- `pgbench -i` followed by `pgbench` read an empty table, on a new connection. Programs with one connection for each request do the same. A new session now waits for its role's earlier writes.
- pgbench prepares synchronously. With more clients than connections, its Parse waited for transactions that the same thread had to finish. Such a Parse now goes to a replica.
- Generated sessions, compared with the primary's answers, found a group that moved to the primary after its error had been delivered. They also crashed PostgreSQL 18.6 on the
  direct connection, with an Execute of a portal that an error had ended.
- Refusing every replica whose types have other OIDs would have made the router unusable for a database with one such type. Only sessions that exchange such an OID avoid them.
- Remembering the last host that worked also remembered the fallback of `sslmode=prefer`, so later logins never tried TLS.

## Cost

Two runs of `BenchmarkReadYourWrites` with 300 reads each, all nodes on three cores of a machine with a load average of 70 to 90 on 32. Times are p50 and p99 in ms.

| Read | No other writes | Beside 1,000 writes/s of the role |
|---|---|---|
| After its own write, `session` | 4.8, 20.5; 3.0, 19.6 | 7.7, 36; 8.0, 114 |
| After its own write, `role` | 4.4, 16.9; 2.8, 9.2 | 9.7, 71; 8.6, 27 |
| Without one, `session` | 1.1, 6.3; 1.1, 3.2 | 1.3, 5.8; 1.9, 6.8 |
| Without one, `role` | 1.1, 5.2; 1.1, 3.5 | 6.2, 41; 6.0, 11 |

The goal was 5 and 15. The writes' own p99 was 30 to 290 ms in these runs, so the tails describe the machine. Under writes the median is over the goal. The probable cause is apply's
batch interval of 5 ms and more. Starting a batch at once for a waiting reader was not tried: under constant reads it would remove the pacing that the main workload needs.

`pgbench -N -M prepared -c 8`, alternating on the same three cores: 3,255, 3,190 and 3,354 transactions a second directly, and 1,944, 1,887 and 2,276 through the router.

With the relay paused for 15 s and four clients on each router: 0 of 7,203 reads failed with `--outage-staleness`. Without it 4,410 of 6,812 did, in a median of 0.6 ms, and 5 waited for over 0.5 s.

## The rules in detail

| Runs on the primary | |
|---|---|
| An explicit transaction | Unless its `BEGIN` has `READ ONLY`. A transaction never moves between the primary and a replica. |
| A statement that evidently writes | Also a function whose source does, `CALL`, `DO`, `LISTEN`, `COPY FROM`, row locks, `WITH HOLD` cursors and fast-path calls |
| A statement that a replica [refuses](../../../docs/reading.md) with `25006`, `25001`, `2D000`, `0A000`, `42501` or `55000` | Such as dynamic SQL that writes, or an unreplicated table. Not a table that catches up, and not after 256 KiB of the result. |
| A function that has an exception handler and may write; a read of a sequence; `dblink`; anything else that would [pin](../../../docs/router.md) the session to a replica | |
| A query of a catalog; `SHOW` of a transaction mode | A replica answers while the primary is unreachable. |
| `SET`, `SELECT 1`, an empty query or another statement that reads no data | Only if it would wait for a replica, and names no `slipstream` setting. |

| State on the primary | Treatment |
|---|---|
| Settings, `SET ROLE`, prepared statements | Follow the session in both directions. A statement that no replica can prepare is unknown inside a `READ ONLY` transaction (`26000`). |
| A statement that was prepared beside a temporary table, or is invalid outside its transaction | The session keeps its connection. |
| Temporary objects, advisory locks, `LISTEN`, `WITH HOLD` cursors | All the session's statements run on the primary while one exists, and for up to 1 s afterwards. It keeps its connection, and ends with it. |
| `setseed`, `dblink_connect`, `LOAD`, `DO` in another language than PL/pgSQL, a setting whose name is computed | The same, for good. |
| A setting that only a superuser can assign | All the session's statements run on the primary. |
| `currval`, `lastval` | A session keeps its connection from its first call on. Before that it loses the values (`55000`) only if `--primary-pool-size` is exhausted. |

A connection passes to another client only when that limit is reached, and is reset first. What only a library in C remembers passes with it. One that has run a function in another language than SQL, PL/pgSQL and C is never shared.
