# The CPU time of a batch, and the lag on a saturated machine

PostgreSQL 18.6 on five CPUs of a shared 32-CPU virtual machine, with `GOMAXPROCS=32`. The load of the other CPUs changes every time by up to 70%, so variants ran **as different
replicas of one run** unless stated. A temporary patch fixed the CPU pressure at 0 (5 ms batches) or 1. Figures in cores come from the kernel's CPU clocks. Lag is p50 / p99 / max in ms.

## Problem
A booking cost a replica 27 µs (8.3 in Go), against a standby's 9.5, and a nearly idle replica used 0.30 cores against 0.06. Twelve replicas saturated 32 cores, with a p99 of 231 to 361.
The goals were 16 µs, 0.08 cores and a p99 of 100.

## Results
One replica on disk at 40,000 bookings/s with 200 probes a second, in alternating runs. The primary had `fsync=off`.

| | Before | After |
|---|---|---|
| µs a booking, all processes | 27.2; 26.5; 26.7; 25.3 | 21.6; 23.3; 18.8; 16.1 |
| Of which Go | 6.5; 6.6; 6.7; 6.3 | 4.9; 5.2; 4.3; 3.8 |
| Lag | 17 / 37 / 47; 14 / 27 / 34; 15 / 31 / 46; 14 / 34 / 58 | 15 / 26 / 42; 17 / 29 / 41; 14 / 27 / 41; 11 / 20 / 26 |
| Cores at 18,000 bookings/s, side by side | 0.556; 0.677 | 0.436; 0.564 |
| Cores at 50 bookings and 100 markers a second, side by side (a standby: 0.04) | 0.155 | 0.129 |

**The CPU goals are missed**: the gain side by side is 17 to 22%.

## What each change gains
| Change | Gain |
|---|---|
| One connection below 2,000 rows | At 20,000 bookings/s, 0.730 to 0.636 cores; with 40 ms batches, 0.570 to 0.521. In the final build `--parallel-batch-rows 1` costs 14 to 16% more, and saves 0.4 to 0.6 ms at the median. |
| The export on the leader's goroutine, with a socket deadline instead of a timer | The idle Go process: 0.118 to 0.110 cores |
| `rawsocket` | 0.110 to 0.104 |
| Decoding a small frame on the socket's goroutine, with a pooled decoder | None when idle: 0.104 to 0.107. Not timed alone under load. |
| Periodic tasks on one 25 ms grid, and a slower monitor without streams | 0.107 to 0.085 |
| A short parser for `/proc`, and no observation of requests under 125 ms | 0.085 to 0.078. Together, these five cut the thread wakeups from 3,100 to 1,400 a second. |
| `pg_snapshots` in `/dev/shm` | The exporters: 0.030 to 0.054 cores before, 0.023 to 0.029 after. On disk it once was 0.089: ext4 without a journal searches past recently deleted inodes. |
| A later first check of the prefetcher | With the short parser, its checks fell from 3% of the Go process's samples to 0.5%. |

## The tail under saturation
The first six changes did nothing for twelve replicas (p99 174 to 311, against 190 and 199): under pressure the old code already used few connections. So each batch was traced, with
its weight, its plan and its backend's run-queue delay, on four replicas that saturated the five CPUs during a rebill.

| Finding | Change | Gain |
|---|---|---|
| A stall of 40 ms delays all sessions of a batch, so "the lower of the last two measurements" was two stalled ones. Batches of 223 to 960 rows then weighed 133,000 to 399,000, opened 16 sessions and used two-phase commit, which caused the next stall. | An estimate rises only after 0.5 s of higher measurements. | No such plan in the later traces. The percentiles did not differ beyond the noise: p99 57, 52, 80 against 61, 50, 76. |
| A stream's commit opened 15 sessions, only to commit its prepared transactions. | It borrows those of its workers. | 19 to 37 ms less for that commit and all behind it |
| With 40 ms batches, one connection added 8 ms to the p99. | At most 20 ms. A batch that follows a late one is divided from 2,000 rows on, and otherwise from up to 5,000. | With the first row: the median fell from 43 to 26, and the mean p99 of four runs from 174 to 151, at equal CPU time. Alone, 20 ms costs about 0.03 cores, without apply's backends. |
| A batch has about eight handoffs between processes, and each waited for another task's time slice. | 300 µs slices (`sched_setattr`) for the Go process, the batches' backends and the exporters | p99 in four runs: 244, 114, 110, 135 without; 160, 85, 84, 148 with; 187, 89, 101, 161 for Go alone. The relay has them too, which was not timed. |

## What remains
Samples of the final build at 40,000 bookings/s, in the run with 3.8 µs in Go:

| Part | µs a booking |
|---|---|
| Merging, encoding, and reading the responses | 1.5 |
| The scheduler and its monitor thread | 0.8 |
| Reading and decompressing frames | 0.7 |
| The gateway, for the probes | 0.35 |
| The dispatcher | 0.2 |
| Periodic tasks and the collector | 0.25 |

No function but zstd's has more than 4%. A tight loop needs 0.29 µs, but here each stage starts on a processor that was idle, with cold caches: at 50 bookings/s, one batch of one row takes the leader 150 µs,
its backend 170 to 260, and the exporter 160. An idle replica commits 140 times a second, so those three alone exceed a standby. The store's apply backends take 8 to 15 µs a booking, depending on the machine's other load.

## Wrong guesses, and what gained nothing
- **Goroutine handoffs are most of the Go process's time.** Removing two of them gained 0.005 cores. The timers cost more.
- **`GOMAXPROCS=4`** saved 7% of the Go process's time, and would limit the gateway. `GOGC=100` cost 3%, and `madvdontneed=0` changed nothing.
- **A nice value of 7 for the stream's workers**: p99 56, 48, 86 against 57, 52, 80.
- **Two workers instead of 16**: their backends used 0.084 cores against 0.088.
- **`COPY` in pieces of 100 rows** saved 2.5% of the backend's time, and 1% in all. Pieces of 600 cost 5% more, and `unnest` 1%.

## Not built
- **Transparent huge pages for the store's shared memory.** `MADV_COLLAPSE` needs a mapping that is aligned to 2 MiB, and with `shmem_enabled=never` the kernel does not align PostgreSQL's.
- **Exporting only when a reader arrives.** It would save about 0.035 cores, but only on a replica that nobody reads, and would delay the first read.
- **The commit in the rows' round trip.** The row counts are checked in between, and an outdated address needs a further statement.
- **Reading the relay's socket only once per batch**: an estimated 0.02 cores under pressure, for 1 ms of lag.

## The ready list of a nested epoll instance

`rawsocket` at first never read its epoll instances, because Linux notifies the outer one of every event. gVisor's source notifies it only when an entry joins the ready list,
so a connection's second wait would never end there. This was found by reading and has not run on gVisor. A wait now empties that list first.
A round trip over a Unix socket took 8.2, 9.7 and 11.7 µs before, and 10.5, 14.7 and 9.9 µs afterwards, alternating on a busy machine.

## Twelve replicas gained no CPU time

`bench full` against bbbd2b3, three alternating runs on a host that withheld 0.7 to 1.8 cores: p99 686, 549 and 568 ms against 589, 1,180 and 692, and 1.92 cores a replica against 1.86 to 1.90.
This build held 40,000 bookings/s in all three, and bbbd2b3 in one. The ranges overlap, so no gain is shown. Under CPU pressure the old code already used few connections and long batches.

In the second half of the rebill the machine's time went to the stores' apply sessions (38%), readers and their parallel workers (21%), the primary (16%), the replicas' Go code (14%) and base images (2 to 5%).
The top functions were buffer lookups and `XidInMVCCSnapshot`, with 4% each: an open rebill keeps the stores from pruning the customers' versions. The goal of 1.2 cores needs less work in the stores, not in Go.
