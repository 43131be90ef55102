# Applying a batch on several connections without a flush

Lag is p50 / p99 / max in milliseconds: 3 replicas, 40,000 bookings/s and a 5M-row rebill unless stated.

## Problem
A booking costs the store 11 to 17 µs, so one connection is 45 to 70% busy at 40,000 a second. A batch takes what arrived during the
previous one, so its duration is the fixed cost divided by the idle share, and any slowdown multiplies. The only way to use more connections
was a partition by key with two-phase commit, which flushes the WAL twice. Every disk stall then became lag: on a machine that lost 8 of its
32 cores to its host, the apply sessions waited mostly for `WALWrite`, and lag was 216 / 939 / 2,523.

## Options
| Option | Assessment |
|---|---|
| A position row per partition, rolled forward from the relay | Not built. After a crash the replica could not publish until a relay had replayed the batch, and the same commits can come back as streams from another source, or not at all after a failover. |
| The same, with the batch's changes stored in the deciding transaction | Not built. Recovery would need no relay, but every change would be written twice, and disk bandwidth is [already the limit](../benchmarks/twelve-replicas.md). |
| **Consecutive slices** | Each slice is an ordinary transaction that ends at a commit of the primary, so a crash leaves a prefix and recovery needs nothing new. All slices write their rows at once, except those that an earlier slice also writes. |

A slice has a serial phase: its dependent rows and its commit. It also merges fewer changes. So a backlog of 40,000 changes or more is still partitioned.

## Results
One run each, on an idle machine, with the [other changes](../store/store-checkpoints.md) in place.

| Scenario | Partitions only | Slices |
|---|---|---|
| `rebill` | 31 / 75 / 196; the store used 1.53 cores | 26 / 57 / 132; 1.59 cores |
| `bookings` (100,000/s) | 73 / 314 / 430 (without the other changes) | 33 / 67 / 108; later runs 35 / 239 / 386 and 68 / 466 / 669 |
| `bookings`, 6 slices of 500 changes instead of 4 of 1,000 | | 34 / 70 / 126, and 12% more CPU in the store |
| `drain`, bookings/s | 303,000 and 277,000, with 6.9 µs each in Go | 229,000 on 8 slices, with 3.2 µs |

Each lane starts at another table, so that the lanes do not append to the same pages at the same time. That was not timed by itself.

## Wrong guesses
- I dropped the rule that weighs a two-phase commit's recent duration, and kept only the size threshold. With twelve replicas, one that was 330 ms behind switched
  to partitions, waited for the disk, and stayed behind. The rule is back.
- One key change that keeps a TOASTed value put a whole batch on one connection. The benchmark has none; the [fault test](../testing/faults-under-load.md) has ten a second,
  and a replica then needed 61 s to recover. Now only that table's rows are serial, and the worst recovery was 37 s.
- Eight workers for a stream instead of four: 595,000 against 583,000 rows/s, for 30% more CPU.
- A replica's slow batches were first blamed on the code when the cause was the machine. Check the steal time (`vmstat`) before reading a latency.

## Resulting rules and constants

The **dispatcher** reads the log and queues its commits. The **leader** commits them in order. It merges all queued small transactions into one net change per key and writes
them with set-based statements on one connection. From 2,000 rows on (`--parallel-batch-rows`) it uses up to eight, none of which waits for the disk. Inserts then go to up to four of them by table, and commit first.
The others each take a consecutive *slice* of the batch and commit in turn; only rows that an earlier slice also writes wait for it. A heavy batch or commit is partitioned by key among up to 16 instead.
Batches start at most every 5 ms on average. As the idle share of the machine's CPU time falls from 35% to 15%, that interval grows to 20 ms and batches use fewer connections, which costs less CPU time.

Work is divided by *weight*: the measured time per row of each table and kind of change. A few rows with a slow index or large values therefore get many connections too.
A batch ends at about 1 s of work, or at 320 rows whose cost has not been measured.
