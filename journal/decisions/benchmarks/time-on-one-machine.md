# Where the time goes on one machine

## Method

The job is `bench full`: twelve replicas in memory, 40,000 bookings/s, a rebill of 5M rows and 300 clients, all on one 32-vCPU AMD EPYC virtual machine with 128 GiB. The build was 13076af9, with PostgreSQL 18.6.
[Separate machines](time-on-separate-machines.md) have their own table.

```sh
bin/slipstream-lab bench full --data-dir data --output output &
# Once data/cluster.json exists:
bin/slipstream-lab trace --interval 20ms --replica "$(jq -r '[.replicas[].admin_url] | join(",")' data/cluster.json)" >trace.jsonl
```

A script also read every thread's `/proc/PID/task/TID/schedstat` each 15 s. The trace took 0.3 to 0.4 cores and its resolution is 20 ms, so the [published figures](current-figures.md) are from runs without it.
The three runs had the seeds 2144504243, 2251449938 and 1420920197, and 11.8, 6.4 and 1.1 s of CPU steal. All checks passed and no read failed.
The primary reached 38,934, 39,960 and 39,981 bookings/s during the rebill. Each cell has the three runs in that order.

## The table

A column counts replicas: "half" is the sixth fastest, and "90%" the eleventh.

| Phase | Limit | Half | 90% | Last |
|---|---|---|---|---|
| The primary writes the rebill, and the replicas apply it meanwhile | 57 s | 104, 98, 76 s | The same | The same |
| The rebill's commit, from its receipt until it is visible | 1 ms | 227, 152, 119 ms | 269, 195, 125 | 291, 244, 129 |
| A booking's lag: the replica's p50 | 6 ms | 92, 66, 42 ms | 93, 67, 42 | 93, 67, 42 |
| The replica's p99 | 11 ms | 369, 224, 132 ms | 379, 236, 144 | 382, 239, 148 |
| The replica's maximum | 44 ms | 632, 416, 216 ms | 656, 477, 288 | 661, 478, 306 |

The second row is an upper bound: it is the longest delay of any position in the three seconds around the commit. While the rebill was open, a replica was typically 8,192 changes behind it, and at most 122,880.

How the limits were counted:

- The cores would suffice. A minimal replica without gateway or recovery needs 15 µs for a booking and 3.3 µs for a row, so 0.9 cores at this load. With the readers' 0.2, twelve need 13 cores, and the primary, relay and load generator 6.
  The limits therefore assume that no process waits for a CPU.
- The rebill: the primary's time for it beside one replica and a standby, when 7 cores were busy.
- Lag: the primary's own commit time in that run (2.3, 7.3 and 40 ms), the probe's mean wait of 2.5 ms, and 1 ms in the store. The standby in that run had 13, 25 and 79 ms, and the replica 18, 33 and 92.

So the rebill takes 1.3 to 1.8 times the limit. **The lag takes 7 to 15 times the limit at p50, and 12 to 34 times at p99.** Three replicas on the same machine take 3 times.

| Stage of one commit, in ms | p50 | p99 |
|---|---|---|
| On the primary | 11, 8, 4 | 102, 55, 33 |
| From its receipt at a replica until it is visible | 36, 32, 25 | 227, 157, 94 |
| The same before the rebill, which is the trace's resolution | 21, 21, 21 | 27, 33, 44 |
| The whole lag | 92, 67, 42 | 365, 221, 133 |

The rest is in the relay, the probe's query and the load generator, which the trace does not separate.

## Computing, sending, disk and waiting

Each second of each replica is ranked by its longest delay from receipt to visibility.

| Mean | The fastest 90% of those seconds | The slowest 10% |
|---|---|---|
| Cores computing in programs | 23.2, 22.6, 20.8 | 26.5, 25.7, 24.1 |
| Cores in the kernel, sockets included | 5.4, 5.4, 5.4 | 5.0, 5.5, 5.9 |
| Cores in interrupts, mostly of the loopback network | 0.2, 0.2, 0.3 | 0.1, 0.1, 0.2 |
| Cores waiting for the disk | 0.0 | 0.0 |
| Cores that the host withheld | 0.1, 0.0, 0.0 | 0.1, 0.1, 0.0 |
| Idle cores | 2.6, 3.1, 4.6 | **0.1, 0.5, 1.4** |
| The leader waits for a batch whose backend is runnable | 62, 62, 60% | 60, 65, 65% |
| For a batch whose backends sleep | 20, 19, 15% | 30, 26, 20% |
| For a backend on disk | 0.0% | At most 0.1% |
| For the export of a snapshot | 5, 5, 4% | 6, 6, 5% |
| For the log, or it runs Go code | 13, 14, 21% | 4, 4, 9% |

| Processes, during the rebill | Cores running | Threads queued for a CPU |
|---|---|---|
| The stores' sessions for apply and maintenance | 11.8, 11.9, 10.8 | 13.5, 12.7, 6.1 |
| The replicas' Go processes | 4.6, 4.7, 4.6 | **46.8, 40.4, 19.0** |
| The stores' sessions for clients | 2.8, 2.9, 2.6 | 8.6, 6.8, 4.2 |
| The stores' I/O workers and checkpointers | 0.7, 0.7, 0.8 | 1.0, 1.0, 0.8 |
| The primary | 4.5, 4.6, 4.5 | 3.2, 3.0, 2.1 |
| The relay | 0.4, 0.4, 0.5 | 2.4, 2.0, 1.4 |
| The load generator | 0.6, 0.7, 0.8 | 13.5, 12.9, 8.1 |

Processes that lived for less than a sample, such as parallel query workers, are missing from the last table.

## Why the last were last

**They waited for a CPU, and no replica was slower than the others.** All have the same work, and none had a fault. Their p50 differed by at most 4 ms, and the tail from the eleventh to the last was at most 4 ms at p99.
Each replica had 6 to 18 of the slowest tenth of seconds, of an even share of 10 to 12. Those fell into 43 of 122, 36 of 116 and 26 of 95 seconds of the run, in which the machine had almost no idle core.
The highest lags were in the rebill's second half, not at its commit. What raised the demand in those seconds was not isolated.

The same work took 1.94, 1.88 and 1.76 cores for each replica. Steal was at most 0.1 cores, so the host's other tenants presumably slowed the cores themselves. Near saturation, that tenth nearly triples the p99.

## What stands in the way

1. **CPU time in the stores.** Apply takes 11 to 12 cores, and its backends are queued for 36 to 53% of the time that they are runnable. Three replicas, with 11 cores busy, have a p99 of 31 to 34 ms with the same code.
   [Changes to the store's SQL](../store/store-row-cost.md) have left a flat profile. Physical replay of another replica's store measured far lower, and was not built.
2. **Wakeups in the Go process.** Its threads are queued 4 to 10 times as long as they run, so each handoff between goroutines can cost a wait for a CPU. The sum includes threads that wake and find no work, so it overstates the critical path.
   The batches whose backends sleep, 15 to 30% of the leader's time, may be waiting for it. That was not confirmed.
3. **The primary and the load generator share those cores.** The primary's commit p99 is 33 to 102 ms instead of 7, a quarter of the lag.

The disk and the network are not in the way.
