# Commits that await a synchronous standby

## Problem

Such a commit is flushed, so the WAL decoder has it, but the primary does not show it. A routed session read a row on a replica and then missed it on the primary:
twice in 12,258 operations of the independent tests, without any fault.

## Options

| Option | Outcome |
|---|---|
| The router waits on the primary | It logs in as the client's role, which cannot see another role's `SyncRep` wait. `pg_xact_status` reports such a commit as in progress, like any open transaction. |
| The router commits a write of its own as a barrier | It doubles the latency of each write after a read, and the woken backend can still be the slower one. |
| Heartbeats report what is visible | Each write after a read would wait up to 150 ms for a heartbeat and a probe. |
| The relay holds each commit until a snapshot shows it, as on pgoutput | Exact and cheap, but a stalled standby makes every replica stale, although its data is current. |
| The relay holds it for up to 500 ms, and then announces it | Chosen. |

The announcement is `Lineage.HiddenFrom`. A change of it ends the subscribers' connections, so each learns of it before the commit, without a new kind of message.
A session that has read at or after that position waits for the primary until a replica reports that the commit is visible, and gets `57P03` after `--connect-timeout`.

## Cost

None without `synchronous_standby_names`, apart from reading that setting each second. With it, the relay has one more connection and takes at most one snapshot every 2 ms,
and replicas get a commit only after the standby's acknowledgment. Each stall costs two reconnections of each subscriber. The gate begins up to a second after the setting is first made.
