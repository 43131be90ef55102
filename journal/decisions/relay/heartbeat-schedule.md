# Heartbeats on a schedule

## Problem

With 100 replicas, replication used [0.07 to 0.10 cores of the primary, against 0.04 to 0.05 with three](../benchmarks/separate-machines.md). Each replica requested a heartbeat every 100 ms,
at its own phase, and the relay wrote one for each request unless it had written one in the last 10 ms. So ten replicas or more caused nearly 100 commits a second, each with a flush.

## Options

| Option | Verdict |
|---|---|
| Raise the 10 ms to 100 ms | Not built: every `min_lsn` read would wait for it. |
| Let each replica time its request from the last answer | Not built: replicas that different heartbeats answer never merge into one group. |
| Mark the requests that no reader waits for | Chosen. They are answered every 100 ms, and the others as before. |

The proof of freshness is unchanged: only the start of a write is delayed, never the order of request and write.

A deferred request makes the snapshot's known age larger by its wait, up to 100 ms. So replicas now request every 25 ms, which costs the primary nothing, and the newest
token before a write is at most 25 ms old. A relay that follows another has no schedule of its own, which would add 100 ms at each level.

The report has a fixed size and no spare field, and the handshake rejects another version. So the mark is a second message type, which a client uses only if the relay's reply allows it.
Relays and replicas of the first release were run with new ones in both directions. A new replica causes 40 heartbeats a second on an old relay.

## Figures

`go test ./internal/relay/server -run xxx -bench Heartbeats -benchtime 5x`: an idle PostgreSQL 15 with `fsync`, the WAL decoder, one run, no steal time. The CPU time is that of all the primary's
processes. "Before" is this build with urgent requests every 100 ms, which is what replicas sent. The catalog audit, about 2 ms every 5 s, was added afterwards.

| Clients | Through | Heartbeats/s before | After | Cores before | After |
|---|---|---|---|---|---|
| 1 | The primary's relay | 10.4 | 9.8 | 0.014 | 0.012 |
| 100 | The primary's relay | 94.6 | 9.8 | 0.075 | 0.012 |
| 1 | A follower | 9.8 | 9.8 | 0.014 | 0.012 |
| 100 | A follower | 95.0 | 9.8 | 0.078 | 0.012 |

The difference of 0.06 cores is about the one seen with 100 real replicas. That run was not repeated.
