# Prepared statements are restored when a request uses them

## Problem

Twelve scripts of the independent tests of 4bb018a had one source. The router restored all of a session's statements before each request on a new connection, in hidden requests whose errors
had no client. So it had to guess what an error meant, and it dropped the statement or failed the unrelated request. Gateways and the primary had separate mechanisms, with three sets of statements.

## Decision

The router follows the protocol itself, in the same way on both kinds of server (`statement_tracker.go`). Before a message that uses a statement which the connection lacks, it ends the segment with a Flush,
sends Parse and Describe inside the client's transaction, and compares the types. An error there is the one that PostgreSQL would give at the Bind, so it is simply relayed.

No message can be inserted into a Query, a `DO` block or a function. These were the options for `EXECUTE` there:

| Option | Result |
|---|---|
| Insert `PREPARE` into the query's text | Not built: it cannot verify types or state them by OID, and moves the positions in errors. |
| Split the query | Not built: it changes implicit transactions, and needs a parser that agrees with the primary's. |
| Restore before the group, under a savepoint or in a transaction of the router's own | Chosen. After an error a stub raises that error when it is executed, so the earlier statements of the query still run. |
| Restore in place | Chosen if `EXECUTE` starts a query inside a transaction block. A savepoint there kept the gateway from repeating later refusals. |
| Always restore the statements of `PREPARE` | Chosen for the primary, with `lock_timeout = 1`. A replica has no such timeout for a deferred table. |
| Replay the span with all statements after a `26000` that names one | Chosen for replicas. |

What remains: on the primary, a statement of a Parse message is unknown to a function's dynamic `EXECUTE`, and to one that follows `ROLLBACK` in the same query, until a request has used it there.
By reading, two more cases remain. `pg_prepared_statements` shows a stub's text after a failed restoration, or inside a group. And under `REPEATABLE READ`, a restoration before `LOCK t; EXECUTE x` takes the snapshot before the lock.

## Wrong guesses

- The plan was to restore under the present `search_path` only. An existing test executes a statement after `SET LOCAL search_path` in the same query. Before a group the router therefore tries the
  recorded role and path first, and PostgreSQL analyzes the copy again itself.
- An empty statement seemed the ideal stub for `DEALLOCATE` and duplicate names, because it is allowed in a failed transaction. But `EXECUTE` of it succeeds silently. It now has a wrong number of parameters.
- The gateway's report of the router's own Close removed the statement from the session. A removal now counts only for a verified copy.
- The export first accepted a statement whose query string contained the recorded `PREPARE`. `SELECT 12` contains `SELECT 1`, so it now compares whole commands.
- An unknown signature was to pin the session. It need not: a client that has never seen the types cannot decode by the wrong ones.

The gateway still computes its own signature, because routers of 4bb018a run beside newer replicas during an upgrade.

With seed 38, `TestRouterAnswersLikeAReplica` now fails, which it does not on 4bb018a. A refusal of an earlier Bind reaches the routed client one ParseComplete later than the direct one,
probably because the added Describe changes when the gateway reads its trace. Both get the same error.

## Cost

Routers of the commits before and after this change, in front of the same replica, with `--primary` and `--pool-size 2`. Three alternating runs on 4 CPUs of a machine with a load average of 50, so differences below 20% mean little.

| Workload | Before | After |
|---|---|---|
| `pgbench -S -c 1 -M simple` | 216, 189, 195 µs | 168, 171, 167 µs |
| `-M extended`, which gets a further Describe | 186, 190, 210 µs | 209, 192, 249 µs |
| `-M prepared` | 178, 175, 142 µs | 169, 144, 149 µs |
| Six psycopg sessions with 50 statements each, taking turns | 2.20, 2.44, 1.86 ms | 0.75, 0.86, 1.17 ms |

A statement's first use on a connection costs one round trip, or two after earlier messages of the request. A `PREPARE` costs two when its transaction ends.
