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
