# Where the time goes on separate machines

## Question

On one machine, twelve replicas share 32 cores, so every delay looks like a lack of CPU time. With a machine each: which stage of a commit's path takes the time at 50 replicas,
what do the slowest replicas wait for, and which node stops first when the load rises?

## Method

57 virtual machines (AMD EPYC, 4 GiB a core) with a round trip of 2 ms: a primary and a load generator with 8 cores, and with 4 cores a first relay, four following relays and 50 replicas.
PostgreSQL 18.6, the wal source, TLS behind the first relay, stores on disk, default settings. The machines are joined by tunnels that use their own cores.

The job is `bench --cluster --clients 6 --probe-interval 10ms`: 40,000 bookings/s, a rebill of 5M rows and 300 clients. Runs 1 and 2 had the first relay on a machine of its own, and runs 3 and 4 on the primary's.
`slipstream-lab trace` ran on every machine; its samples have a resolution of 10 ms. For the stages of one commit, a script on the load generator polled the primary's flush position and the `/status` of one relay of each level and of one replica, on one clock.
The primary held its rate in all four runs, and all checksums matched.

## The table

Run 3, with runs 1, 2 and 4 in parentheses. A column counts machines: "90%" is the 45th fastest replica.

| Phase | Limit | Half | 90% | Last |
|---|---|---|---|---|
| 49 empty replicas start together, until each serves (one run) | 30 s | 24 s | 37 s | 47 s |
| The rebill, from its start until a replica has committed it | 44 s (68, 50, 57) | 45 s (69, 51, 57) | 45 s (69, 51, 58) | 64 s (77, 52, 78) |
| A booking's lag: the replica's p50 | 21 ms | 44 ms (53, 41, 49) | 85 ms (69, 75, 233) | **31 s** (18, 0.6, 51) |
| The replica's p99 | 85 ms | 123 ms (192, 355, 139) | **1.0 s** (1.2, 0.8, 1.4) | **62 s** (43, 6.1, 88) |
| The replica's maximum | 182 ms | 245 ms (275, 480, 240) | 1.3 s (1.5, 1.1, 1.7) | **63 s** (44, 6.8, 89) |

How the limits were counted:

- Starting: a store has 1.4 GB, and TCP estimated a link at 2.2 Gbit/s, so a clone needs 5 s. Six doublings lead from one replica to fifty.
- The rebill: the time in which the primary wrote it. The replicas' times have a resolution of 1 s.
- Lag: the primary's own commit time, which the figure includes (10.5, 75 and 172 ms in run 3), plus 10 ms: two hops of 1 ms, 1 ms in the store, and the probe's mean wait of 5 ms and its round trip.

So the median replica is at 2.1 times the limit for a typical commit, and at 1.4 times for the slowest 1%. The last replica is at 700 times.

| One commit, from its flush on the primary | Run 2: p50; p99 | Run 3 | Run 4 |
|---|---|---|---|
| The first relay has it | 8; **357** ms | 7; 36 | 10; 46 |
| A following relay has it | 12; 355 | 8; 32 | 10; 38 |
| A replica has it | 18; 359 | 13; 42 | 16; 46 |
| It is visible there | 35; 375 | 28; 151 | 33; 91 |

| Mean of run 3 | The fastest 90% | The slowest 10% |
|---|---|---|
| Cores computing, in programs; in the kernel | 1.43; 0.55 | 1.58; 0.63 |
| Cores in network interrupts, for 4.3 MB/s received | 0.05 | 0.06 |
| Cores waiting for the disk | 0.02 | 0.01 |
| Cores that the host withheld | 0.21 | **1.37** |
| Idle cores | 1.76 | **0.34** |
| The leader waits for a batch whose backend is runnable | 57% | 75% |
| For a batch whose backends sleep | 11% | 19% |
| For a backend on disk | 0.0% | 0.2% |
| For the export of a snapshot | 5% | 3% |
| For the log, or it runs Go code | 27% | 3% |

The primary used 4.2 of its 8 cores, a following relay 0.9 of 4. The bytes that a machine sent are not given, because the tunnels count them several times.

## Why the last were last

**They were slower machines.** No replica had more work or a fault, and none waits for another. The last one was the same machine in all four runs: its host withheld 1.7 to 2.5 of its 4 cores, and a replica needs 2.0.
Two to four replicas in a run exceeded 2 s of lag, and one or two refused reads. The others of the slowest tenth either lost 0.9 to 1.7 cores, or needed up to 1.9 times the user time of the fastest for the same work.

The slow ones' work cannot be spread, because every replica applies every change. Their reads can move, and a router moves them: in the [run with 60,000 clients](three-regions.md#after-pools-were-shared-among-addresses), replicas refused for up to 39 s and no read failed.

In run 1, three further replicas reached 1.5 to 2.5 s in the first seconds of the rebill, with twice their usual kernel time. They had just started, so first page faults are the likely cause; that was not measured.

Eight of the 49 new replicas seeded from the primary, in 9 to 13 s each, because their following relay knew no replica yet. Clones transferred in 3 to 36 s, with a median of 16 s.

## What was changed

**The first relay belongs on the primary's machine, or on a link with room for bursts of WAL.** In run 2 every replica had a p99 of at least 340 ms, and the stage table puts all of it before the first relay.
A checkpoint on the primary had raised the WAL from 56 to 99 MB/s with page images (131 MB/s in run 1), while the host withheld up to 2 of that relay's cores. The log that the relay makes of it has 4 MB/s.
With the relay on the primary's machine, the median replica's p99 fell from 192 and 355 ms to 123 and 139, and the primary's machine sent 60% less. The primary's own commit p99 rose from 36 and 50 ms to 62 and 75, and its worst second fell from 38,000 bookings to 29,000 and 34,000.
The runs did not alternate. `docs/sizing.md` gives the choice.

The first guess for the common p99 was the relay's fsync. It is not on the path: a following relay has a commit 30 ms before the first one has made it durable.

## More load

Without a rebill, 80,000 and 140,000 bookings/s were offered, and 62,756 and 66,563 reached. The primary had 3 idle cores and the load generator lost 2 to 3 to its host, and which of the two set the limit was not isolated. It was no relay and no typical replica.
There the fastest 90% used 1.9 cores, with a delay from receipt to visibility of 11 ms at p50 and 0.24 s at p99.

## What stands in the way

1. **CPU time in the store.** The leader waits for a runnable backend for 57% of the time and for nothing else of size, and a replica needs 2.0 cores where a standby, on another machine, needed 0.9. A machine that delivers less falls behind without bound.
   Removing all of the Go process would save a quarter. The design that measured far lower is physical replay of another replica's store, which was not built.
2. **The primary's own commit time** is over half of the median replica's p99.
3. Batching and the snapshot export make up the 15 ms from receipt to visibility. Smaller batches cost CPU time, which is the first limit.
