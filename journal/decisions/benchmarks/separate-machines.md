# Separate machines

## Problem

[On one machine](twelve-replicas.md) twelve replicas share the disk and the cores with the primary, so their lag says little about a
deployment. Apply had also changed since the [last fault campaign](../testing/fault-testing.md), and the size guard had seen only simulated power loss.

A model that wrote none of the code made these runs, on AMD EPYC virtual machines connected through tunnels, with PostgreSQL 15.18 and 4 GiB a core.
A round trip takes about 3 ms, the tunnels use the machines' own cores (up to 0.7), and processors differ by up to a factor of 2.
The build is bd3b1f2 unless stated. Lag is in milliseconds, as p50 / p99 / max. Every run is listed, and all ended with equal checksums.

## A machine for each of 12 replicas

`slipstream-lab bench full --cluster`: 40,000 bookings/s offered, a 5M-row rebill and 300 clients. The primary, the relay (wal source, TLS), the
load generator, each replica and a physical standby had 8 cores each. The replicas had default settings. Each run had new data; the servers were not restarted.

| Run | Bookings/s | Worst second | Rebill | Slipstream | Worst replica's p99 | Standby | Commit on the primary (included) |
|---|---|---|---|---|---|---|---|
| 1 | 38,744 | 30,078 | 100 s | 90 / 673 / 2,214 | 1,428 | 119 / 1,043 / 1,507 | 16 / 136 / 555 |
| 2 | 40,003 | 39,307 | 77 s | 43 / 597 / 1,567 | 927 | 28 / 978 / 1,079 | 7 / 26 / 166 |
| 3 | 39,996 | 39,096 | 70 s | 43 / 335 / 1,246 | 846 | 25 / 1,001 / 1,086 | 8 / 29 / 50 |
| 4 | 40,006 | 33,094 | 87 s | 53 / 595 / 1,982 | 1,382 | 33 / 1,018 / 1,159 | 15 / 40 / 177 |

No read was refused. The primary used 4.9 to 5.9 of its cores and is at its limit: it lost the rate in run 1, and for a while in run 4. So it wrote the
rebill at only 50,000 to 71,000 rows/s, and a faster primary would be a harder test. The standby has the lower median in three runs and the lower maximum in all four.
Slipstream's percentiles pool 12 machines and the standby's describe one.

Slipstream took 0.07 to 0.10 cores on the primary (walsender and other sessions), and the standby's walsender 0.04. The relay process took 0.8 to 0.9 cores.
In run 1 one replica's machine was busy with 3.5 cores, and the standby's with 1.7. No Go process exceeded 428 MiB.

## 100 replicas

Each replica had **one core** for its process, its store, its readers and its tunnel. Four relays followed one relay on the wal source, with 25 replicas each (4 cores a relay).
The load was lowered for these machines: 200,000 shipments, 3 clients a replica, one of them a dashboard, and probes every 10 ms. Runs last 30 s unless stated.
The goal was a p99 under 500 ms. The last column is the primary's CPU for Slipstream: the walsender plus its other sessions.

| Replicas | Bookings/s | Rebill | Lag | Worst replica's p99 | Cores on the primary |
|---|---|---|---|---|---|
| 100 | 10,000 | none | 30 / 108 / 417 | 268 | 0.053 |
| 100 | 10,000 | none | 30 / 122 / 606 | 476 | 0.064 |
| 100 | 10,000 | none | 32 / 162 / 971 | 749 | 0.094 |
| 100 | 15,000, Zipf 0.99, 60 s | none | 34 / 272 / 2,236 | 1,736 | 0.083 |
| 100 | 10,000 | 200,000 rows in 2.4 s | **33 / 4,520 / 7,759** | 7,459 | 0.059 |
| 100 | 2,000 | 100,000 rows (all) in 1.5 s | **29 / 1,237 / 2,689** | 2,389 | 0.087 |
| 3 | 10,000 | none | 31 / 163 / 356 | | 0.048 |
| 3 | 10,000 | none | 32 / 152 / 245 | | 0.049 |
| 3 | 10,000 | none | 32 / 104 / 246 | | 0.051 |
| 3 | 10,000 | 1M rows (all) in 9.0 s | **1,355 / 20,870 / 21,770** | 21,470 | |

The goal is met without a rebill and missed with one, by 3 replicas as by 100. In the last run, bookings and readers took 0.54 of one replica's core, and it was at 0.96
during the rebill, which the primary wrote with a core of its own. Replicas that were over 2 s behind refused reads, for up to 5.8 s and 19.8 s.
The first guess, that one core would do for a 1M-row rebill, was wrong. 100 replicas with more cores each were not tried. 97 empty replicas that started together were ready within 10 s.

## The promises, checked again

`slipstream-lab chaos`, one run at a time on each 8-core machine, half of the runs on each source. The checker was that of bd3b1f2 throughout.

| Build | Seeds | Faults | Checked reads | Violations |
|---|---|---|---|---|
| bd3b1f2 | 1123 to 1130, 1223 to 1230 (two with one relay, two at `--load 3`) | 2,738 | 423,923 | **1** |
| e79c3cf, with the fix below | 1128 again, 1405 to 1415 | 1,588 | 222,697 | 0 |
| bd3b1f2, real power loss, a machine for each node | One deployment on each source: 40 losses of a replica and 34 of a relay | 148 | 61,745 | 0 |

No power loss caused a seed, so the size guard raised no false alarm in 80 starts.

### A stall of 11.5 s (P3, seed 1128)

A backend hung 2 s after its replica had recovered from a full disk. The supervisor's retry delay had grown to 2 s while the disk was full, and only an attempt
of over 10 s reset it. A hang ends two attempts, so the replica slept twice: 5 s for the watchdog, 2 s, 1 s for the recovery timeout, 2 s, and 0.9 s for the store's crash recovery.
A stall now resets the delay (`TestStallResetsRetryBackoff`).

`chaos --kinds replica-full-disk,backend-hang --replicas 1 --relays 1 --faults 30 --source pgoutput` reproduces it. Both builds ran at once on a 4-core machine. These runs are not in the counts above.

| Seed | Longest stall before | After |
|---|---|---|
| 1320 | 12.5 s | 8.3 s |
| 1321 | 14.2 s | 7.4 s |
| 1322 | 12.8 s | 7.9 s |

**The delays explain only 4 s of the 14.2 s**, so that case would still have taken 10.2 s. The watchdog fired 7.6 s after the visible position had stopped. It measures the
progress of apply and not of the visible position, and the replica was catching up, which is the likely reason. This was not analysed further, and the watchdog's 5 s were left as they are.

### A misleading error

In seed 1127, a session was ended with SQLSTATE `28000`, `role "postgres" was dropped`, soon after its replica had seeded again. The gateway checks sessions
by role OID, which a seed presumably changed. No promise is violated, but a client may not retry that code. Fixed later: an idle session outlived its store, and the monitor
looked its OID up in the new one. The monitor now compares the store's start time first and ends such sessions with `57P01`
(`TestSeedEndsSessionsWithARetryableError`).

### Second reading of bd3b1f2

`checkLiveness` has its original condition. `checkSeeds` accepts fewer histories than before that commit, as the first reader asked. It still accepts a seed when one relay lost data and the others had any fault during the replica's episode, however short.

### Stated, but not checked by these runs

- P3 at the benchmark's load or data size. No fault was injected under that load.
- P1 to P5 under faults for a replica with its own indexes, a subset of the tables or a newer major version, and for relays that follow relays.
- P5 with a long reader on a replica, and the bound of `max_slot_wal_keep_size` for a dead relay.
- Failover and a restored primary, which only `test/faults` covers. Power loss of the primary, partitions between machines and clock steps were not repeated.
- Any version but PostgreSQL 15, and managed services.

## After the second tuning of apply

Another independent tester repeated the three campaigns on the same kind of machines, with PostgreSQL 15.18. Every run is listed, and all ended with equal checksums.

### Faults

`chaos` on one 8-core machine a run. Runs with a rate have `--full-load`, 2 relays, 2 replicas and 1M-row rebills; only seed 2107 among them has table rewrites.

| Seed | Build | Source | Bookings/s | Kinds | Faults | Checked reads | Violations |
|---|---|---|---|---|---|---|---|
| 2301 | 3541201 | wal | | All | 126 | 16,274 | 0 |
| 2302 | 3541201 | pgoutput | | All | 128 | 17,439 | 0 |
| 2107 | 3541201 | wal | 8,000 | All but full disks | 84 | 140,747 | 0 |
| 2116 | 3541201 | pgoutput | 2,500 | All but full disks | 73 | 135,664 | 0 |
| 2109 | 3541201 | wal | 8,000 | Disks and `store-kill`; 500,000 rows | 92 | 115,869 | 0 |
| 2304 | 3541201 | wal | 8,000 | Crash points, `store-kill`, `replica-kill` | 77 | 120,447 | 0 |
| 2303 | 3541201 | wal | 8,000 | `backend-*` | 68 | 195,820 | **P3: stalls of 10.7, 12.7, 16.1 and 25.2 s** |
| 2303 | 6ddd51d | wal | 8,000 | `backend-*` | 70 | 196,462 | **P3: a stall of 10.06 s** |
| 2306 | 6ddd51d | wal | 8,000 | `backend-*` | 64 | 213,783 | **P3: a stall of 14.5 s** |
| 2305 | 3541201 | wal | 12,000 | Real power loss, a machine for each node | 40 | 236,360 | 0 |

**Every violation is a `backend-hang`.** Only a crash of the store removes a hung backend, so the stall is the watchdog's 5 s, 1 s of recovery timeout and the store's
restart, whose redo took up to 14.5 s. 6ddd51d starts a checkpoint when it suspects a hang, and the misses went from 4 of 19 hangs to 2 of 37. In those two the backend
hung inside a statement and the checkpoint had not finished at the crash. It may have waited for a lock of that backend; this was not confirmed.

Power loss hit replicas 23 times and relays 17 times, and caused no seed. The longest recovery took 29 s for a replica and 45 s for a relay.
Batch sizes were not recorded, so it is not known how many losses interrupted a batch of several slices. pgoutput was not tested with power loss.

### Twelve replicas

`bench full --cluster` with 8 cores a machine, as above, beside a physical standby with feedback. Each run had a new primary and newly seeded replicas.
The goal was a p99 under 100 ms, a maximum under 350 ms, and half the standby's lag.

**A link between two machines carried only 40 to 60 MB/s, which is no more than this load's WAL.** Runs with the relay on the primary's machine avoid that link:
a second relay follows it and serves the replicas, and that stream is 4 MB/s. The standby cannot avoid it.

| Run | Build | Relay | Primary's settings | Bookings/s | Rebill | Slipstream | Replicas' p99 | Standby | Commit on the primary (included) |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 3541201 | Own machine | | 40,013 | 72 s | **515 / 20,597 / 21,664** | 20,476 to 20,844 | 661 / 4,100 / 4,203 | 12 / 111 / 165 |
| 2 | 3541201 | Primary's | | 40,004 | 59 s | 46 / 163 / 258 | 141 to 193 | 2,030 / 8,099 / 8,195 | 9 / 91 / 144 |
| 3 | 3541201 | Primary's | | 39,995 | 66 s | 47 / 165 / 246 | 144 to 185 | 7,223 / 13,685 / 13,845 | 8 / 87 / 133 |
| 4 | 3541201 | Own machine | `wal_compression=lz4` | 24,997 of 25,000 | 70 s | 39 / 207 / 456 | 190 to 247 | 135 / 635 / 714 | 6 / 81 / 123 |
| 5 | 6ddd51d | Primary's | | 39,472 | 84 s | 54 / 208 / 310 | 191 to 236 | 6,919 / 10,689 / 10,797 | 13 / 112 / 181 |
| 6 | 6ddd51d | Primary's | `wal_compression=lz4`, `wal_init_zero=off` | 39,993 | 85 s | 46 / 195 / 469 | 76 to 96, and one at 298 | 3,083 / 5,743 / 5,787 | 11 / 39 / 60 |

- **No run met the goal for the p99.** The primary's own commit took about half of it in runs 2 to 5. Runs 2, 3 and 5 met the goal for the maximum.
- Lag doubled about 30 s into runs 2 to 5, probably when the new primary had to start creating WAL segments. Run 6 does not fill them with zeros and shows no such step.
  Eleven replicas then met the goal for the p99; the twelfth lost 2.2 cores to CPU steal.
- **The standby's figures measure the network and support no comparison.** In run 3 up to 619 MB of its WAL were unsent, while it replayed within 0.5 s of receipt.
  Run 4 is the closest to a fair one, with a third of the standby's p99, but the link delayed both there.
- In run 1 the relay fell behind as the standby did. Past 2 s of staleness the replicas refused reads for 20 s, and refused time counts as lag. No other run had a refusal.

### 100 replicas again

6ddd51d, **2 cores** a replica, and otherwise the deployment of the first campaign, with 8 cores a relay, 1M shipments and `wal_init_zero=off` on the primary. A rebill updates all shipments,
in 10 to 13 s. The runs share one deployment, in the order of their numbers, and the bookings were truncated before each.

| Run | Replicas | Bookings/s | Rebill | Lag | Median and worst replica's p99 | Cores on the primary |
|---|---|---|---|---|---|---|
| 2 | 100 | 20,000 | No | 38 / 100 / 473 | 86; 281 | 0.095 |
| 5 | 100 | 30,000 | No | 43 / 173 / 507 | 140; 382 | 0.083 |
| 3 | 100 | 40,000 | No | **57 / 555 / 2,242** | 228; 1,942 | 0.087 |
| 1 | 100 | 10,000 | Yes | 43 / 473 / 1,424 | 451; 1,209 | 0.062 |
| 4 | 100 | 20,000 | Yes | 45 / 454 / 1,368 | 295; 1,214 | 0.074 |
| 6 | 100 | 20,000 | Yes | **49 / 6,974 / 9,718** | 6,865; 9,418 | 0.068 |
| 7 | 100 | 30,000 | Yes | **44 / 1,448 / 8,002** | 474; 7,702 | 0.089 |
| 8 | 3 | 20,000 | No | 32 / 79 / 173 | 94; 102 | 0.039 |
| 9 | 3 | 20,000 | Yes | 38 / 170 / 430 | 181; 280 | 0.047 |

The goal of a p99 under 500 ms is met up to 30,000 bookings/s without a rebill. With one it is met narrowly, in two of three runs of up to 20,000.
In run 6 every replica refused reads for 5 to 8 s. The primary's link is the likely cause: it carried 33 to 38 MB/s during the rebill, against 43 to 47 in run 4.
In run 7 one replica refused for 6 s. The median replica used 1.0 to 1.4 cores, and up to 1.9 at its peak.

The primary served one walsender and three other sessions for 100 replicas as for 3. **Its CPU time for them was not the same:** 0.07 to 0.10 cores against 0.04 to 0.05 at an equal load.
Most of the difference is in the other sessions, and [heartbeats explain it](../relay/heartbeat-schedule.md).

## 100 replicas with early inserts and scheduled heartbeats

Build ddbc9ee, PostgreSQL 15.18 and the same kind of machines: 2 cores a replica with default settings, and 8 each for the primary and the load generator. The first relay ran on the primary's machine, and five relays
of 3 cores followed it, with 20 replicas each. The primary had `wal_init_zero=off`, `wal_compression=lz4` and 256 MB segments, and sent at most 31 MB/s.

```sh
slipstream-lab bench --cluster cluster.json --rows 1000000 --clients 3 --probe-interval 10ms --rate 20000 --rebills 1
```

The runs share one deployment, in the order of their numbers, and measure 30 s each. The bookings were truncated and the shipments vacuumed before each. The tables were created after the replicas had started,
and again before run 8, each time with an 8 s run at 2,000 bookings/s (19 / 35 / 85 and 20 / 39 / 80). A rebill took 8 to 15 s, and its column gives its number on that table.
**The primary held its rate, and every replica's checksums equalled the primary's, in all 13 runs.** No replica seeded again.

| Run | Replicas | Bookings/s | Rebill | Lag | Median and worst replica's p99 | Longest refusal | Cores on the primary |
|---|---|---|---|---|---|---|---|
| 7 | 100 | 20,000 | None | 23 / 63 / 315 | 54; 204 | | 0.027 |
| 3 | 100 | 40,000 | None | 33 / 183 / 923 | 153; 806 | | 0.031 |
| 1 | 100 | 20,000 | 1st | **42 / 1,890 / 5,857** | 497; 5,557 | 3.9 s | 0.041 |
| 8* | 100 | 20,000 | 1st | **35 / 2,596 / 8,710** | 604; 8,410 | 6.8 s | 0.032 |
| 2 | 100 | 20,000 | 2nd | **45 / 6,815 / 12,836** | 3,573; 12,536 | 10.9 s | 0.036 |
| 9* | 100 | 20,000 | 2nd | **33 / 5,784 / 10,935** | 3,351; 10,635 | 9.0 s | 0.031 |
| 10* | 100 | 20,000 | 3rd | 27 / 134 / 765 | 99; 595 | | 0.034 |
| 5 | 100 | 20,000 | 4th | 27 / 135 / 879 | 98; 754 | | 0.033 |
| 6 | 100 | 20,000 | 5th | 27 / 131 / 574 | 104; 398 | | 0.034 |
| 4 | 100 | 30,000 | 3rd | 31 / 300 / 1,438 | 174; 1,178 | | 0.033 |
| 11 | 1 | 20,000 | 4th | 24 / 54 / 81 | | | 0.047 |
| 12 | 1 | 20,000 | 5th | 24 / 68 / 121 | | | 0.041 |
| 13 | 1 | 20,000 | None | 22 / 43 / 81 | | | 0.031 |

\* Half of the stores had `max_wal_size=8GB`.

**The primary's cost is now no higher for 100 replicas than for one.** The last column is its one walsender and three other sessions, without the relay's process. The sessions took 0.007 to 0.012 cores in every run.
The primary's machine lost 0.3 to 0.9 cores to steal in runs 11 to 13, and under 0.2 in the others, which may explain their higher figures. The replica of those three runs was one of the faster ones.

### The first two rebills miss the goal

The goal of a p99 under 500 ms is met without a rebill, and from a table's third rebill on. The first two saturate two cores: the median replica peaked at 1.94, and those that fell 2 s behind refused reads, which counts as lag.

They are the rebills that find no [room for updates](../store/store-row-cost.md#room-for-the-first-mass-update). A table that arrives through replication starts with full pages. On the one store that was sampled:

| After rebill | HOT updates of that rebill | Heap |
|---|---|---|
| None | | 95 MiB |
| 1st | 437 | 190 MiB, and the fillfactor is now 49 |
| 2nd | 830 | 386 MiB |
| 3rd | 1,001,065 | 386 MiB |

So the first rebill writes full pages, the second moves the rows to pages with room, and only the third updates no index. A seed leaves room at once in a table of this size; that case was not run.

I suspected the stores' smaller `max_wal_size`, since more checkpoints mean more page images to compress. It explains at most a part. The halves of the fleet were the same in each run:

| Run | Rebill | `max_wal_size` of the second half | Median p99 of the first half (default) | Of the second half |
|---|---|---|---|---|
| 1 | 1st | Default | 673 | 410 |
| 8 | 1st | 8GB | 1,629 | 361 |
| 2 | 2nd | Default | 3,588 | 3,573 |
| 9 | 2nd | 8GB | 3,799 | 2,803 |

In the [previous campaign](#100-replicas-again) the second rebill had a p99 of 454. That was another set of machines, and the two builds were not compared, so a regression is neither shown nor excluded.

### An abandoned deployment

The first attempt used 860d8dd, with 4 cores a relay, at 20,000 bookings/s. After the same short run (20 / 36 / 78), its first rebill gave **43 / 2,784 / 10,254**, with equal checksums.
The second gave **52 / 9,573 / 13,586**, and only 81 replicas could be compared (all equal), because the other 19 were seeding.

From the end of that run, **all 100 replicas reported a damaged store within a minute, and seeded again.** Autovacuum had truncated `slipstream.undo`, its TOAST table or `slipstream.progress`. The size guard looked for the truncation
in WAL segments named as if they had 16 MB, and a default store's have 64 MB. 3d1a7be had just fixed that, and the 13 runs above confirm the fix.

## The present batching, and room in loaded tables

Build dee4a1f unless stated, with default settings, PostgreSQL 15.18 and the same kind of machines. The primary had 8 cores and [the benchmark's settings](../../../docs/benchmarks.md#the-primary), and ran the first relay.
The load generator, the probes and the clients had another 8-core machine. The tables were created after the replicas had started.
Every run is listed. **In each, every answer passed its check, every replica's checksums equalled the primary's, and no read was refused.**

### Twelve replicas with 4 and with 8 cores

`slipstream-lab bench full --cluster cluster.json`. Two relays of 2 cores followed the first, with six replicas each. No machine sent more than 26 MB/s.
Runs 1 and 2 share their machines, as do 3 and 4; each run had new tables. The goal was a p99 under 100 ms and a maximum under 350 ms.

| Run | Cores a replica | Bookings/s | During the rebill; worst second | Rebill | Lag | Commit on the primary (included) |
|---|---|---|---|---|---|---|
| 1 | 4 | 39,999 | 39,965; 37,262 | 86 s | **37 / 439 / 1,324** | 7 / 31 / 330 |
| 2 | 4 | 40,003 | 38,273; 26,502 | 109 s | **55 / 484 / 1,829** | 14 / 38 / 77 |
| 3 | 8 | **38,752** | 36,997; 30,764 | 102 s | 37 / 90 / **458** | 13 / 43 / 365 |
| 4 | 8 | 39,981 | 38,132; 30,559 | 103 s | 36 / 77 / 162 | 12 / 32 / 85 |

| Run | Each replica's p99 | Busy cores of a replica's machine, mean | In its busiest second |
|---|---|---|---|
| 1 | 228, 226, 635, 561, 914, 179, 176, 211, 163, 361, 260, 242 | 2.2 to 3.0 | 3.6 to 4.0 |
| 2 | 190, 165, 560, 251, 1,229, 221, 134, 107, 158, 283, 440, 539 | 1.9 to 2.9 | 3.8 to 3.9 |
| 3 | 89, 98, 85, 91, 86, 84, 95, 91, 91, 90, 90, 87 | 2.1 to 3.2 | 4.3 to 6.5 |
| 4 | 73, 89, 71, 77, 75, 69, 81, 76, 76, 78, 76, 72 | 2.0 to 3.1 | 4.6 to 6.1 |

**With 8 cores every replica met the goal for the p99.** Run 3 missed the one for the maximum on all replicas alike (437 to 458), and a commit on the primary took 365 ms in it.
The primary was at its limit, with 5.7 to 6.1 cores busy. It fell below the offered rate during the rebills of runs 2 to 4, caught up afterwards except in run 3,
and wrote only 46,000 to 58,000 rebill rows/s. A faster primary would be a harder test. Slipstream's sessions took about 0.05 of its cores.

**The guess that 4 cores would do, since a replica needs about 2, was wrong.** That is apply alone; the clients' queries come in bursts. Run 2 sampled every process of the replicas twice a second.
On the slowest replica, lag peaked every 10 s, with the dashboard's parallel scan:

| Second | Lag of the slowest replica | Cores of running queries and their parallel workers | Of the store's own sessions | Of all processes |
|---|---|---|---|---|
| 100.7 | 128 | under 0.1 | 0.9 | 2.1 |
| 98.6 | 1,010 | 2.1 | 0.7 | 4.0 |
| 108.6 | 1,144 | 1.9 | 0.7 | 3.8 |
| 119.1 | 1,789 | 1.6 | 0.6 | 3.9 |

The store's sessions averaged 1.2 cores on that machine. All processes had the same priority, so a scan took from apply the CPU time that it needed to keep up.

### Four cores with a lower priority for long queries

b0ee4e4 lowers the CPU priority of long queries and their parallel workers. Two more runs used new 4-core machines, with six replicas on each build. For run 6 the halves exchanged their builds
and started with empty stores. The relays stayed on dee4a1f. The builds also differ by two commits to pgoutput and to seeding.

| Run | Bookings/s | During the rebill; worst second | Rebill | Lag of all twelve | Commit on the primary (included) |
|---|---|---|---|---|---|
| 5 | **37,643** | 36,010; 24,558 | 111 s | 44 / 219 / 521 | 11 / 39 / 286 |
| 6 | **37,581** | 35,333; 22,402 | 106 s | 53 / 258 / 1,096 | 12 / 44 / 95 |

| Machines | Build | Run | Each replica's p99 | Each replica's maximum |
|---|---|---|---|---|
| 0 to 5 | dee4a1f | 5 | 248, 215, 283, 317, 271, 202 | 389 to 521 |
| 0 to 5 | b0ee4e4 | 6 | 125, 146, 109, 165, 126, 147 | 224 to 264 |
| 6 to 11 | dee4a1f | 6 | 181, 396, 252, 678, 252, 240 | 374 to 1,096 |
| 6 to 11 | b0ee4e4 | 5 | 101, 138, 126, 178, 106, 115 | 370 to 404 |

**The p99 was lower on all twelve machines, and its median fell from 252 to 126. No 4-core replica met the goal of 100.** This primary held only 94% of the offered rate, for both builds alike.
What the queries pay is not known, because the report pools their times over both builds: the dashboard took 1.0 s at p50 and 2.8 to 3.0 s at p99, against 0.9 to 1.0 s and 2.3 to 2.6 s in runs 1 and 2.

### The first rebill on 100 replicas

The [deployment and the command](#100-replicas-with-early-inserts-and-scheduled-heartbeats) are as before: 2 cores a replica, 20,000 bookings/s and 1M shipments. An 8 s run at 2,000 bookings/s created the tables (18 / 43 / 127).

| Build | Rebill | Lag | Median and worst replica's p99 | Longest refusal |
|---|---|---|---|---|
| ddbc9ee, above | 1st | 42 / 1,890 / 5,857; 35 / 2,596 / 8,710 | 497; 5,557 and 604; 8,410 | 3.9 s; 6.8 s |
| dee4a1f, one run on other machines | 1st | **29 / 602 / 2,484** | 187; 2,248 | None |

**The goal of a p99 under 500 ms is still missed**, by less. 89 replicas met it. The primary held its rate, wrote the rebill in 10 s, and committed in 4 / 9 / 15. Slipstream's sessions took 0.024 of its cores.

[The room](../store/store-row-cost.md#room-in-a-table-that-is-loaded-after-the-seed) was there: on the sampled store the heap had 200 MiB before the rebill and 202 MiB after it, with 1,001,120 HOT updates.
But the median replica still peaked at 1.87 of its 2 cores. During the rebill the eleven that missed used a median of 1.7 cores, and the others 1.5.
Why this rebill was slower than the later ones of the earlier campaign (p99 of 131 to 135) was not established; the machines differed.

## The full load on 12 and on 100 replicas, after the rebuild of apply

PostgreSQL 18.6, default settings (so stores on disk), TLS on the relays and the gateways, and the same kind of machines. The primary had 8 cores, the benchmark's settings and, from run 2, reserved huge pages. It ran the first relay.
Each run had a new primary and new stores, and loaded its 5M shipments after the replicas had started. 40,000 bookings/s were offered. Every run is listed, numbered in order.
**In each run but the 9th every answer passed its check, the checksums were equal, and no replica seeded again.**

### Twelve replicas with 8 cores

`slipstream-lab bench full --cluster cluster.json`, behind two following relays. No read was refused. In runs 3 to 9 the primary had the machine that had needed the least CPU time as a replica in run 2.

| Run | Build | Bookings/s during the rebill | Rebill | Lag | Each replica's p99 | Replicas with a maximum over 350 | Commit on the primary (included) | Standby with feedback |
|---|---|---|---|---|---|---|---|---|
| 2 | 9c687b4 | **38,283** | 104 s | 44 / **105** / 585 | 98 to 163 | 4 | 16 / 49 / 239 | |
| 3 | 9c687b4 | 39,980 | 82 s | 28 / 69 / **1,182** | 59 to 401 | 6 | 7 / 28 / 101 | 89 / 2,041 / 2,110 |
| 4 | 5bbad5a | 39,980 | 84 s | 32 / 88 / 875 | 62 to 189 | 4 | 9 / 32 / 62 | 10,090 / 17,804 / 17,847 |
| 8 | 3a49959 | 39,977 | 76 s | 28 / 64 / 948 | 48 to 135 | 1 | 7 / 26 / 51 | |
| 9 | 3a49959 | | | No result: a machine was lost, and with it the only relay of seven replicas | | | | |
| 10, on other machines | cfe401a | 39,986 | 62 s | 24 / 47 / 665 | 35 to 113 | 4 | 6 / 13 / 29 | |

**The standby's figures again measure its link and support no comparison.** In run 4 it had not received up to 687 MB of WAL, and had replayed all but the last megabyte of the rest in every sample. A replica's stream is 3.4 MB/s.

In run 8 a replica's machine used 2.0 to 3.6 cores, with its clients' queries, and wrote 77 to 94 MB/s. The standby's used 2.0 cores and wrote 52 MB/s in run 3.

**Each run's maximum lies in the 10 s after the rebill's commit, when the dashboards first scan the new rows.** That scan logs an image of every page, and the disk then takes 300 to 800 MB/s. Run 4 sampled wait events five times a second. On both replicas with the highest lag
a checkpoint overlapped the scan. For 0.6 to 1 s the checkpointer wrote or waited for the WAL, while apply waited for `BufferContent` or `XactBuffer`.
The checkpointer flushes the WAL while it holds the lock of the page that it writes, which would explain it; the locks' holders were not recorded. This is not fixed.

### The smallest replica

The default scenario with `--clients 3 --probe-interval 10ms`, so that 100 replicas have 300 clients, and each has a dashboard. Run 1 (3de0e00) had four replicas of each size, and a standby.
Its primary held only 32,128 bookings/s during a rebill of 134 s.

| Cores | Each replica's p99 | Highest lag |
|---|---|---|
| 2 | 1,627; 1,893; 2,278; 8,826 | 10,366, with reads refused for 8.5 s |
| 3 | 144; 167; 230; 366 | 608 |
| 4 | 120; 130; 130; 131 | 552 |

### 100 replicas

One relay followed the first, and ten followed that one, with about ten replicas each. The primary held 39,800 bookings/s or more during the rebill, which took 71 to 78 s. The goal was a p99 under 500 ms.

| Run | Build | Cores | Lag | Median and worst replica's p99 | Replicas under 500 | Longest refusal | Commit on the primary (included) |
|---|---|---|---|---|---|---|---|
| 5 | a1181e1 | 3 | 74 / **1,071 / 48,022** | 399; 47,062 | 66 | 48 s | 20 / 68 / 127 |
| 6 | aa178f2 | 3 | 78 / **1,293 / 12,324** | 428; 11,344 | 56 | 10.4 s | 24 / 71 / 126 |
| 7 | 3a49959 | 4 | 55 / 188 / **1,522** | 146; 1,143 | 98 | None | 16 / 60 / 108 |

**Four cores met the goal, in their one run. The guess from run 1, that three would do, was wrong:** the faster primary wrote the rebill 1.7 times as fast, and the slowest of 100 machines is slower than the slowest of four.
The slower 3-core machines were saturated for much of the rebill. In run 7 the machines averaged 1.6 to 3.0 cores, and the median one 2.2.

### The initial load makes its table unavailable

The benchmark loads the shipments in 20 transactions of 250,000 rows, eight at a time, in about 10 s. That is faster than these replicas apply them, so most of them let the table [catch up alone](../../../docs/bulk-jobs.md), and refused its reads meanwhile.
No measured rebill had that effect.

| Run | Cores | Replicas that did so | The table was unavailable for |
|---|---|---|---|
| 5; 6 | 3 | 93; 90 of 100 | 3.6 to 57 s |
| 7 | 4 | 76 of 100 | 1.9 to 34 s |
| 8; 9 | 8 | 12; 12 of 12 | 2.5 to 20 s |
| 10 (cfe401a, which prefaults the WAL buffers; other machines) | 8 | 2 of 12 | 2.7 and 7.8 s |

The benchmark waited only for a later marker. So the short run that loaded run 5's tables could not verify three replicas, and run 5 began while one was still catching up; that is its 48 s. It now also waits until the shipments can be read.
