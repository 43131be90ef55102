# The current figures, beside their goals

All runs had a 32-vCPU AMD EPYC virtual machine with 128 GiB and one disk to themselves, and PostgreSQL 18.6. Its host had other tenants.
*Steal* is the time in seconds that all virtual CPUs together waited for the host's during a run, set-up included. Lag is p50 / p99 / maximum in milliseconds.

## The main job

| Run, in order | Build | Seed | Lag | Standby | Commit, p99 | Rebill | Cores: replica; standby | Steal |
|---|---|---|---|---|---|---|---|---|
| `full` | bbbd2b3 | 2489145213 | 91 / 549 / 1,108 | | 148 | 106 s | 1.89 | 14.6 |
| `full` | 5aafa454 | 2240852043 | 70 / 305 / 581 | | 71 | 100 s | 1.90 | 3.5 |
| `full` | bbbd2b3 | 3222757996 | 62 / 279 / 781 | | 45 | 84 s | 1.82 | 1.2 |
| `full` | 5aafa454 | 1036322379 | 43 / 133 / 277 | | 31 | 81 s | 1.79 | 1.4 |
| `full` | bbbd2b3 | 136107005 | 55 / 189 / 524 | | 35 | 76 s | 1.77 | 0.9 |
| `full` | 5aafa454 | 3514992002 | 41 / 121 / 247 | | 30 | 77 s | 1.76 | 0.9 |
| 3 in memory | 5aafa454 | 343364098 | 17 / 31 / 104 | 13 / 24 / 57 | 8 | 60 s | 1.81; 0.84 | 0.5 |
| 3 on disk | 5aafa454 | 2746419857 | 23 / 505 / 1,155 | 18 / 509 / 684 | 335 | 62 s | 1.96; 0.90 | 0.9 |
| 1 on disk | 5aafa454 | 2797942382 | 18 / 33 / 92 | 13 / 25 / 79 | 7 | 57 s | 1.85; 0.86 | 0.2 |
| 3 in memory | 5aafa454 | 4170260555 | 19 / 34 / 88 | 13 / 27 / 45 | 9 | 63 s | 1.75; 0.93 | 0.7 |
| 3 on disk | 5aafa454 | 2302459448 | 22 / 367 / 591 | 17 / 499 / 707 | 288 | 65 s | 1.92; 0.91 | 0.9 |
| `orders` | 13076af9 | 274375749 | 87 / 218 / 306 | 18 / 296 / 317 | 12 | 29 s | 2.97; 1.03 | 11.3 |
| 3 in memory | 13076af9 | 550986120 | 19 / 34 / 71 | 13 / 26 / 37 | 9 | 66 s | 1.72; 0.89 | 9.1 |
| `orders` | 13076af9 | 1298662012 | 78 / 267 / 607 | 16 / 186 / 529 | 46 | 23 s | 2.66; 0.90 | 0.2 |
| `orders` | 13076af9 | 3416031565 | 77 / 172 / 253 | 15 / 55 / 151 | 11 | 23 s | 2.55; 0.91 | 0.2 |
| `production-schema` | f9ee89f9 | 1686168015 | 38 / 113 / 267 | 18 / 505 / 545 | 10 | 72 s | 3.37; 1.20 | 3.1 |
| `kill-replica`: 508 failed reads, recovery in 3.8 s | f9ee89f9 | 2315847925 | 19 / 1,218 / 3,858 | 13 / 28 / 56 | 10 | 61 s | 1.88; 0.87 | 0.8 |

Each build had a machine of its own. On the first, `full` became faster with each run of either build, and bbbd2b3 always ran first, so the order favors this build. Three more runs of `full` were [traced](time-on-one-machine.md).
Three stores on disk were worse than [earlier](earlier-figures.md), as were the standby and the primary's commits in the same runs; the machine wrote 330 to 350 MB/s.
The plot in the manual has the maximum of each 0.45 s of its run.

## Bulk jobs

One run each. The first six are of 13076af9 (2.6 s of steal together), the next eight of f9ee89f9 (6.7 s), and so are the generated ones (0.9 s), which had 2M rows. Their seeds were drawn at random, and no read failed.

| Job | Seconds | p99 / maximum | Standby | Table unavailable, s; on the standby |
|---|---|---|---|---|
| One `UPDATE` | 32 | 24 / 66 | 26 / 72 | |
| After a `TRUNCATE` | 33 | 21 / 58 | 24 / 37 | |
| With triggers disabled | 45 | 23 / 58 | 26 / 48 | |
| Before a `DROP TABLE` | 37 | 25 / 134 | 28 / 67 | |
| With a second pass | 38 | 22 / 46 | 26 / 50 | |
| Create a partition | 12 | 27 / 129 | 65 / 84 | |
| Attach a partition | 12 | 57 / 211 | 30 / 43 | 0.0; 0.0 |
| Swap a table | 14 | 44 / 219 | 67 / 170 | 0.1; 0.0 |
| 200 sessions | 19 | 67 / 118 | 364 / 399 | |
| 64 sessions | 12 | 1,821 / 1,955 | 898 / 920 | |
| Values of 200 MB | 23 | 1,708 / 1,958 | 30 / 85 | |
| `COPY` in 4 sessions | 10 | 841 / 991 | 1,687 / 1,694 | |
| Batches at full speed | 25 | 79 / 108 | 334 / 355 | |
| An excluded table | 13 | 30 / 53 | 24 / 50 | |
| Seed 2447752542 | 6 | 542 / 632 | 31 / 130 | 0.5; 5.5 |
| Seed 2808590503 | 18 | 26 / 158 | 26 / 36 | 0.0; 0.0 |
| Seed 2674636914 | 9 | 84 / 226 | 23 / 31 | 0.0; 3.4 |
| Seed 2522594097 | 1 | 159 / 215 | 24 / 44 | 0.0; 0.0 |
| Seed 400801100 | 2 | 150 / 230 | 26 / 30 | 0.0; 2.2 |

## Migrations

`bench jobs --generate 1 --seed SEED --job-kind migration --rate 20000` on f9ee89f9, with random seeds and 3.2 s of steal together. All checks passed.

| Seed | Seconds | p99 / maximum | Standby | Unavailable, s; on the standby; on the primary | DDL, s; without Slipstream | Failed dashboards | Missed goals |
|---|---|---|---|---|---|---|---|
| 483125990 | 0.3 | 370 / 450 | 7,685 / 7,760 | 0.5; 4.7; 0.0 | 0.27; 0.07 | 0 of 20 | Lag |
| 1058087813, a rewrite | 1.5 | 300 / 360 | 2,709 / 2,771 | 0.2; 3.8; 1.2 | 1.48; 1.27 | 0 of 17 | Lag |
| 4237424170 | 33.7 | 432 / 534 | 27,865 / 28,240 | 24.8; 0.9; 3.9 | 33.50; 4.37 | 4 of 65 | All |
| 3349350766 | 0.3 | 184 / 234 | 2,968 / 3,013 | 0.0; 0.0; 0.0 | 0.11; 0.02 | 0 of 15 | DDL |
| 688291326, a rewrite | 1.6 | 325 / 365 | 1,297 / 1,314 | 0.2; 2.1; 1.3 | 1.54; 1.16 | 0 of 17 | Lag |
| 2764320572 | 0.5 | 33 / 82 | 3,942 / 4,002 | 1.1; 4.3; 0.2 | 0.43; 0.08 | 0 of 18 | DDL |
| 1977809450, a rewrite | 21.3 | 1,199 / 1,569 | 9,044 / 9,183 | 31.4; 3.4; 3.8 | 21.17; 5.91 | 20 of 40 | Lag, unavailable, dashboards |
| 4277372711, a rewrite | 7.1 | 277 / 355 | 6,337 / 6,475 | 0.2; 11.7; 3.7 | 1.69; 1.21 | 0 of 40 | Lag |
| 3386848761 | 0.3 | 364 / 431 | 12,325 / 12,412 | 0.0; 10.9; 0.0 | 0.21; 0.04 | 0 of 23 | Lag |
| 3146777610 | 12.0 | 373 / 583 | 2,035 / 2,120 | 14.4; 10.7; 6.9 | 1.54; 0.27 | 8 of 36 | Lag, DDL, dashboards |
| 2715487493 | 0.2 | 97 / 117 | 17 / 25 | 0.0; 0.0; 0.0 | 0.12; 0.02 | 0 of 16 | DDL |
| 2645853361 | 0.2 | 34 / 62 | 15 / 23 | 0.0; 0.0; 0.0 | 0.04; 0.00 | 0 of 16 | None |
| 4144646960 | 0.3 | 27 / 58 | 1,053 / 1,108 | 0.0; 1.1; 0.0 | 0.02; 0.01 | 0 of 18 | None |
| 1424359372 | 0.5 | 1,259 / 1,309 | 4,549 / 4,625 | 1.3; 4.8; 0.0 | 0.34; 0.05 | 0 of 19 | Lag, unavailable, DDL |
| 206736914, a rewrite | 12.8 | 20,279 / 20,969 | 1,358 / 1,829 | 62.8; 11.3; 11.4 | 12.75; 3.05 | 64 of 84 | All |

**The last seed breaks the bound of 2 s for untouched tables,** with 315 failed reads. A second run, on another busy machine, lagged 8.6 s and had the table unavailable for 28 s.
Its log shows the leader waiting 7.6 s at the commit of the type change for 16 workers, which had 577,018 of the 1M rewritten rows left after the first second. The deferral began only then, and took 19 s.
So a deferral bounds a commit's DDL, but not the rows of its rewrites. It is not fixed.

## Other scenarios

[The manual](../../../docs/performance.md) has their commands and results.

| Scenario | Build | Seeds | Steal | Further figures |
|---|---|---|---|---|
| `drain` | 13076af9 | 2310631833, 4065502232, 3544548921 | 35.6 | A booking: 8.3 to 9.1 µs in Go and 11.9 to 12.9 in the store. A row: 2.9 to 3.5 and 4.6 to 5.5. |
| `reads` | 13076af9 | 550278453, 1281257837, 2163758313 | 13.4 | 40,961, 28,377 and 27,522 point queries a second. Aggregates and fetches had 87 to 105% of a direct connection's rate. |
| `seeding`, 15M rows | f9ee89f9 | 4006899273, 2921294874 | Under 0.3 | Go peaked at 367 MiB. |
| `seeding`, 80M rows | f9ee89f9 | 880361168 | 0.7 | Go peaked at 420 MiB; 11.3 GiB written against 10.5. |
| `cloning` | f9ee89f9 | 2221975644, 1904763511 | Under 0.3 | 13 CPU-s against 8 |
| `router-cost` | f9ee89f9 | 1019962868 | 4.0 | 49,277 queries a second on all threads, and 90,127 at the gateways |
| `router-faults`, 20,000 and 50,000 reads/s | f9ee89f9 | 2824634549, 905841412 | 4.3, 31.0 | At 50,000 the latency was 11,338 / 25,548 / 27,342. |
| pgoutput, 60,000 and 80,000 bookings/s | f9ee89f9 | 3873241449, 823699250 | 0.3 | Maximum lags of 44 and 65 s: 1.2M and 1.6M bookings were visible 49 and 70 s after the start, about 24,000 a second. |
| pgoutput, 10,000 to 40,000 bookings/s | a305c7b1 | 516886398, 3642769278, 38101037, 1166346341 | 0.1 to 1.6 | Slipstream's backends on the primary used 0.66, 0.87, 1.07 and 1.08 cores. At 40,000 the maximum was 31 s. The manual had said 60,000 small transactions; a booking writes three rows. |

## The goals

| Goal | Result | Verdict |
|---|---|---|
| A production schema: p99 under 100 ms, maximum under 1 s | 113 and 267 ms, one run | p99 missed by 13% |
| Router: no error at 50,000 reads/s under faults, and a fault adds under 1 s | No error; 0.81 s at 20,000 reads/s | Met at 20,000. One machine carries 34,400. |
| 20,000 clients at under 50 kB | 19,000 at 18 kB | Met for 19,000 |
| PgBouncer's rate on one core and twice it on four; under 0.15 ms added | 1.06 and 2.14 times; 0.13 ms | Met, in one run |
| A read after a write: p50 under 5 ms, p99 under 15 | 3.7 and 16 ms; idle 2.8 and 10 | p99 missed by at most 1 ms |
| Migrations: lag; unavailability; DDL time; dashboards | 5, 11, 8 and 11 of 15 seeds | Missed, and 30 seeds were asked for |
| Any job: p99 under 250 ms, maximum under 1 s | 15 of 19, at 3,000 bookings/s instead of 20,000 | Missed |
| A clone in half of `pg_basebackup`'s time, and 1 TB an hour | 1.04 times a standby's time; 2 TB an hour at 2 GB | Time missed, rate met |
| A seed in `pg_basebackup`'s time | 2.1 to 2.2 times a standby's time at 2 GB, 1.4 at 10 GB | Missed |
| `full`: p99 100 ms, maximum 350 | 121 to 305; 247 to 581 | p99 missed; maximum met in 2 of 3 |
| 1.2 cores for each of those replicas | 1.76 to 1.90 | Missed |
| One replica on disk: 1.2 times the standby's CPU time | 2.15 times | Missed |
| A booking 16 µs, a bulk row 3.7 | 20 to 22 and 7.5 to 9.0, in `drain` | Missed |
| `orders`: 1.5 times the standby's CPU time, half its p99 | 2.8 to 3.0 times; 0.7 to 3.1 times | Missed |
| Point queries at 90% of a direct connection | 55 to 63%, on 32 cores | Missed |
| A dashboard's slowest scan as on the standby | 0.67 to 0.72 s in memory and 1.2 to 1.4 s on disk, against 0.78 to 0.90 | Met in memory |

The goals that no benchmark above measures:

| Goal | Result | Verdict |
|---|---|---|
| No known wrong answer | The last four are closed. Two rare kinds of function can keep a client's setting in a shared plan; neither was reproduced. | Nearly met |
| `gateway` and `schema` have fewer lines | Both grew, to about 13,000 and 29,000. | Missed |
| A CI that refuses only real faults, in under 25 minutes | 21 minutes. Rare failures by chance were still found until the end. | Time met |
| Types, keyless tables, catalogs and `preflight` | Built and tested. A busy table whose generated column uses a library can stay unreadable on pgoutput before 18. TimescaleDB was not run. | Met, with known issues |
| Routing, failover, pooling, outages and writes | Built, and tested under faults. A login needs a replica. | Met, with known issues |
| Resumable seeds, clones, copies and transactions | They survived [nine real power losses](three-regions.md). | Met |
| A table copy builds its indexes in a shadow table | Not built | Not reached |
| 5 TB, and three times a standby's rate on cold data | The largest run of this code had 10 GB; the rate was [missed](../store/cold-data.md). | Not shown; missed |
| A prototype of physical replay | Not begun | Not reached |
| 50 replicas at 100 ms and at most 1 s | The median replica has 123 to 355 ms and 0.5 s; [machines short of CPU time](time-on-separate-machines.md) up to 89 s. | Missed |
| 60,000 clients, and no failed read when a machine dies | 0 of 4.2M, in one region | Met, in one run |
| 1M reads a second, growing linearly | 220,000 with 32 routers, at a p99 of 1.2 s | Missed |
| One round trip more in other regions | p99 of 0.55 and 1.4 s | Missed |
| Twice as good as a physical standby | In the median migration, a ninth of its lag. In the main job, 1.3 times its lag and twice its CPU time. | Missed |
| Upgrades without a seed | From all three releases, on both sources | Met |
| A README of 700 words, and a third fewer words in the docs | About 730; about 31,000 against 34,000 with fewer features | Met; missed |

## Not measured

`large-transaction` was stopped by the measurement's own timeout of 300 s, during its checksums, and has no result.
Time did not allow seeds and clones of 20 GB, the jobs of `test/jobs`, slow disks, cold data, an idle replica, a kill in 50M rows, switchovers, or migrations on pgoutput. [The earlier figures](earlier-figures.md) have some of them.
