# Writes that the router's reading of text missed

An independent test ran about 150 statements through a router and on the primary, and compared the output. No write ran twice, and nothing leaked.

## An exception handler hid a refused write

A function that called `pg_notify`, `lo_create` or `pg_logical_emit_message`, or ran `COMMENT`, inside `EXCEPTION WHEN OTHERS` succeeded on a replica without its write.
The gateway's list of words that write had only the commands that change rows. Sending each function with a handler to the primary would be complete, but
safe casts are common in reads. The list now has the other commands and built-in functions, and any volatile function in C counts as a write beside a handler.

## A role's guarantee depended on why a span was on the primary

Only a span that needed the primary counted as a write. One that names a catalog, or has fallen back, can write too. The first kind now always counts.
The second counts only if it names a volatile function: no replica is about to get its position, so each read of the role would wait.
A notification counts too, because its receiver typically reads the commit's rows on another connection.

## Requests without data waited for a replica

With a paused relay, `SET` after an `INSERT` failed after 5 s, and so would a pool's ping. They now run on the primary if they would wait. Reading its position
would bind the session's later stale reads, so such a span reads none. The first version took a prepared statement that only the primary knew for one without data,
and did not count its write.

## A view's custom setting stayed on the primary

PostgreSQL cannot list custom settings, and the router took their names only from statements and routines. It now also reads the views and rules that call `set_config`.

## Prepared statements

A READ ONLY transaction could not deallocate a prepared write, and after its Close the name gave `42P05`. Replicas now get copies, but only for sessions that use such
transactions, because each statement costs a Parse at a hand-over.

Drivers prepare statements on a transaction's temporary table. On another connection those cannot be prepared, and gave `26000`. Preparing at the next Bind would
keep the pooling, but the result's types are unknown once the table is gone, so a change would go unnoticed. The session keeps its connection instead.

## The fault schedule restored a former timeline

A chaos run never recovered from a restore that came 5 s after a switchover. The first guess was that the standby had not reached the new timeline. Its log shows that it had.
But crash recovery follows the latest restartpoint, which was older, so the relay rightly refused the server. The fault now waits for a restartpoint on the present timeline.
The run that checked this failed at two restores in a row, which return to a host that the relay has left on that timeline. That refusal is documented too, so the second restore is now a failover.
