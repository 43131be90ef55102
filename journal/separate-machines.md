# Separate machines

## Problem

[On one machine](twelve-replicas.md) twelve replicas share the disk and the cores with the primary, so their lag says little about a
deployment. Apply had also changed since the [last fault campaign](fault-testing.md), and the size guard had seen only simulated power loss.

Someone who wrote none of the code made these runs, on AMD EPYC virtual machines connected through tunnels, with PostgreSQL 15.18 and 4 GiB a core.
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
