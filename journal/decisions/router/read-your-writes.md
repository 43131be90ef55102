# A read includes its role's writes by default

## Problem

The [first design](writes.md) made this an option, because reads then wait for replication. But an application's pool interchanges its connections, so the default [gave wrong answers](../../bugs/router/pool-misses-its-writes.md) in plain use.

## Decisions

**The default is a third value, `pool`.** `role` also overrides a session's `max_staleness` and the outage policy. As a default it would end stale reads for dashboards, and all reads of a role that has written just before an outage.
`session` and `role` keep their meanings.

**The gateway waits just before it takes a snapshot or reads definitions**, and no longer when a session attaches. Otherwise an open session could not even send `SET slipstream.max_staleness = off` while its relay is down.
It can now also honor a `SET LOCAL`, which the router does not see.

**A newer write reaches an open span in a message of its own.** Replaying the span behind a new Attach needs no new message, but closes a connection for each `BEGIN READ ONLY` that is sent alone beside constant writes.

**Other routers are not covered.** Routers share no state, and a round trip between them for each commit would make each depend on the others. A heartbeat for each read covers every writer, and `max_staleness = 0` already asks for that.

## Cost

One client ran prepared point queries through a router for 5 s, beside 1,000 writes/s of its role. All processes shared four cores, and the machine was busy, with a load average of 40 to 90 on 32 cores.
The builds alternated. The figures are the median and p99 of three runs, in ms:

| Router | `synchronous_commit = on` | `off` |
|---|---|---|
| 4bb018a | 0.16, 0.74; 0.19, 0.95; 0.16, 0.81 | 0.21, 0.63; 0.17, 0.46; 0.16, 0.42 |
| New, `session` | | 0.18, 0.63; 0.17, 0.60; 0.15, 0.39 |
| **New, `pool`** | 4.1, 10.4; 3.8, 9.8; 4.0, 9.6 | 10.1, 27.0; 9.4, 14.9; 10.0, 18.0 |

So a read costs one replication delay while its role writes constantly, and one client gets 20 to 60 times fewer of them. Without writes it costs nothing measurable.
An asynchronous commit probably costs more because it reaches the relay only with the next flush; that was not examined.

A commit's acknowledgment also waits for the primary's position. A lone `UPDATE` took 213, 356 and 368 µs, against 185, 209 and 246 with `session`, and 200, 227 and 228 on 4bb018a.
