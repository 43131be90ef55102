# The baseline

The baseline, commit 284627f, is the first commit on which the main job ran from start to finish: a primary, a relay on the WAL
decoder, a replica with the leader and four workers, and clients through the gateway. That first run had 8,000 bookings/s and a
500,000-row rebill on a busy machine: p99 67 ms, maximum 93 ms, checksums equal.

The benchmark of that commit made the primary itself collapse at full load ([the workload](benchmark-workload.md)). The figures below
are therefore from aeb31ee, which has the corrected workload and the same `apply` and `store`. PostgreSQL 18.6, an idle 32-core
machine, one run each, 40,000 bookings/s and a 5M-row rebill unless stated.

| Run | p50 | p99 | Max | Store cores per replica |
|---|---|---|---|---|
| 3 replicas | 197 ms | 2,486 ms | 3,284 ms | 3.8 |
| 3 replicas, `--prior-rebill` | 138 ms | 323 ms | 488 ms | 3.2 |
| 12 replicas | refused reads from the tenth second on; stopped after 145 s | | | |
| 1 replica on pgoutput | 64 s | 100 s | 101 s | 2.5 |
| 3 physical standbys with feedback | 18 ms | 212 ms | 298 ms | 0.9 |

In the first run a commit on the primary itself took up to 2.2 s, which the lag includes. On pgoutput the replica was more than 2 s
behind throughout, so it refused every read, and the lag is the time until it answered again.

Draining a backlog (2M bookings, a 3M-row rebill): the relay did 629,000 bookings/s and 1.61M rows/s; a replica did 289,000 bookings/s and
240,000 rows/s.
