# One endpoint that hides failing replicas

## Problem

Behind HAProxy, a replica's refusal or failure was the application's error: 126 errors in 41 s for one replica that was cut off from its relay, reads that hung
for 10 s on a paused one, and 20 to 27% of alternating reads that went backwards. A TCP balancer knows neither transactions nor positions.

## What others do with session state

| System | Approach | Why not here |
|---|---|---|
| PgBouncer, transaction mode | Tracks the parameters that the server reports, and maps protocol-level statements. Other state stays on the server connection. | A `SET` reaches other clients. |
| PgDog | Follows the client's `SET` commands. | Commands do not show a function's `set_config`, on which row security often rests. |
| MaxScale | Replays a history of session commands, and interrupted transactions. | The history needs a limit, and `set_config(name, (SELECT ...))` gives another value each time. Its replay of transactions is the model for ours. |

## Decisions

**The gateway reports state; the router restores it with ordinary SQL.** After a transaction that may have changed a setting, the gateway reads the values from
its backend. The first plan had the gateway restore them too, from an opaque message. That needed a second path through its roles, freshness waits and registry.
With plain `SET` and Parse messages it needs none, and its next report tells the router what the connection now has.

**Pooling came with failover.** The plan was one connection for each session first. But giving a fresh connection a session's state and giving it to another
session's connection are the same operation, and a session with its own connection on each replica would have met the limit of 500 sooner than without a router.

**Statements are restored eagerly.** Lazily, before a Bind, costs less under contention. But `EXECUTE`, `DEALLOCATE` and `pg_prepared_statements` would then
see another client's statements, unless the router read SQL. A connection with equal state is preferred, and drivers that name statements by their text converge.
Only the unnamed statement is lazy: reporting it would echo every query. Not measured: JDBC's numbered names with far more clients than connections.

**A restored statement must have its old types.** PostgreSQL refuses to change a prepared statement's result type, and drivers rely on that. Parsing the same text
after `ALTER TABLE` would have let a driver decode a `real` as an `integer`. So the gateway describes each named statement, and a hash of its types is part of its identity.

**One mechanism for all retries.** The router keeps a transaction's requests, and the size and hash of what it has delivered. A retry of an undelivered read is the case of size 0.
Open transactions, portals and results above 256 KiB need no code of their own. Table OIDs in a RowDescription are left out of the hash, because replicas differ in them.
When a replay differs, the router starts the gateway in an interrupted transaction instead of answering itself: the gateway already knows that `ROLLBACK` succeeds and `COMMIT` fails.

**A position is checked once for each move.** A replica's snapshots only advance while a backend lives, so the check belongs to the hand-over of a connection and
the gateway's requirements stay unchanged. The history comes from the lineage in the relay's reply, so no heartbeat is needed.

**A ticket instead of SCRAM keys.** PgBouncer reuses the client's key, which is a password for any server with that verifier, and the local reader role has another salt on each replica.
Trusting the router's token alone would survive a change of the password, but would let it be any role. The ticket is an HMAC under the verifier, and the router contains no SCRAM code.
The router chooses the server's nonce, so that another replica can repeat the exchange: a client computes its proof for milliseconds, in which a fault would otherwise fail the login.

**`dblink` waits for a permit.** A report with the result is too late if the replica dies, and one before the statement can be lost in a partition while the write runs.
The permit travels on the monitor's connection, because pipelined messages can precede it on the session's.

**Silence is counted in probes.** Seven missed intervals of 50 ms, so a pause of the router accuses no replica. A request leaves a silent replica only if
it can be replayed and another one serves, so a false alarm under load costs a pinned session or a single replica nothing.

**Sessions move by probability.** Choosing for each transaction would make every read wait for the other replica to reach the session's position.
Moving everybody to the least loaded replica oscillates. A session moves with the probability that would equalize the two loads.

## What failed

- Pinning a session for each `set_config` with a computed name broke `pg_dump --jobs`: its workers run such a query, and then could not move to the replica that had
  exported the snapshot. The store now reports each custom name that `set_config` assigns. PostgreSQL cannot list placeholders, so `SET` commands in routines are still found by their text.
- A restore of the primary keeps the timeline, and was expected to reach a replica as a lost history. It arrived as a gap, and a session read on in the new history.
  Counting gaps too failed in the first chaos run with a restore: 719 reads followed lost commits, on a replica that was seeding for a damaged disk meanwhile.
  Now no replica accepts a session whose last read precedes its seed, unless the router has seen an older store with that position fresh after the seed.
  A store that was behind the disk copy still passes. Closing that needs the identity of a commit in each position, and a log that still has it.
- Generated sessions, compared with a replica's answers, found two bugs within six seeds that the written tests had missed: a Parse that was skipped after an error lost
  the earlier unnamed statement, and `EXECUTE` of a prepared `RESET ALL` changed settings unseen.
- A login was refused while the router's own idle connections filled the replica. It now closes one and tries again, but not for a role's limit.

## Cost

On one core of a busy machine, alternating with PgBouncer 1.18 in front of the same replica (`pgbench -S -c 32`, CPU time of the proxy for each query):

| Protocol | Router | PgBouncer |
|---|---|---|
| simple | 25, 30 µs | 27, 20 µs |
| extended | 32, 30 µs | 25, 20 µs |

One client had 0.386 ms through the router, 0.364 ms through PgBouncer and 0.231 ms directly, in one run each. System calls are 64% of the router's profile, and the two writes 51%.
Go's scheduler is 14%, which an event loop like the gateway's would save. 19,000 clients took 14 kB each, and 90 s to log in 12 at a time, because each login starts a backend.

## The rules in detail

The router probes each replica every 50 ms. A transaction goes to a replica that meets the session's [`max_staleness`](../../../docs/reading.md), and among
those to a near and lightly loaded one: beyond the first, each millisecond of round trip counts as one more running transaction. A session stays while its replica
is fit and has a free connection. About once a second it may move to a less loaded one, so a replica that returns gets its share within seconds.

**A session's reads never go backwards.** A replica answers only once it has the newest position that the session has read, and waits for that
for `wait_timeout` or at least 1 s. This needs no heartbeat, so it also holds while the primary is down. If a failover or a restore of the primary
has lost what the session has read, the session ends with `08007`. So does one for which no replica can prove otherwise: all were seeded again while it was idle, or none that had its last read
has returned since the primary's restart.

A request is repeated at most three times after lost connections, and twice after refusals that took over 100 ms. It reaches at most two stores
that crash during it. All requests together get 500 repetitions a second for each kind of fault, after a burst of 2,000.

With or without that flag, a read gets `72000` at once if its replica has had no heartbeat for longer than its `max_staleness` plus its `wait_timeout`.

| State | Treatment |
|---|---|
| Settings, also custom ones and those that functions assign; `SET ROLE` | Follow the session. |
| Prepared statements, from the protocol or from `PREPARE` | Follow the session, and are prepared again with the role, `search_path`, time zone and formats that they had. One that has become invalid or has other types is dropped, and gives `26000`. |
| A `WITH HOLD` cursor | Pins the session to its connection until it is closed. |
| `setseed`; `dblink`; `PREPARE` inside a function; a `SET` command in a `DO` block, or one whose name a function computes or writes with comments or escapes | Pins the session for good. Use `set_config` instead of such a `SET`. |
| Any other dynamic SQL, and functions in languages other than SQL and PL/pgSQL | The connection is shared with no other client, but the session can move. |

- Types have [the primary's OIDs](../../../docs/catalogs.md). A session that has read `pg_type` never moves to or from a replica that lacks them, and ends with `57P01` instead. With `--primary`, a session that uses other types than the built-in ones or `READ ONLY` transactions avoids such replicas. Other OIDs are each replica's own: a session that has read them from a catalog stays on its replica for 10 s.
