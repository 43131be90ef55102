# Figures of earlier builds

This was the page on performance before [its figures were measured again](current-figures.md). "This build" is one between bbbd2b3 and that measurement.

[Benchmarks](../../../docs/benchmarks.md) describes the workload and how lag is measured. Unless stated, a figure is one run of `slipstream-lab bench` with default settings and the WAL decoder, on PostgreSQL 18.6 and a
32-vCPU AMD EPYC virtual machine with 128 GiB and one disk, which all nodes and clients share. Smaller machines are virtual too, and their speed can vary by a factor of 2.
Bookings commit with `synchronous_commit=off`; `fsync` is on. A *standby* is a physical one with `hot_standby_feedback`, in the same run. The checksums matched in every run.
Except for the first table, twelve replicas on one machine, the production schema and cloning, the figures are of builds up to release 76adb19. The journal has [what the later fixes cost](../../bugs/sources/cost-of-fixes.md).

Lag is p50 / p99 / maximum in milliseconds, and **includes the primary's own commit time**.

## 40,000 bookings/s and a 5M-row rebill

The primary held its rate, and no read was refused. `bench`, with 3 replicas in memory, alternating with the previous release:

| This build | bbbd2b3 |
|---|---|
| 17 / 55 / 126 | 20 / 37 / 275 |
| 17 / 32 / 112 | 17 / 32 / 107 |
| 18 / 34 / 109 | 16 / 34 / 236 |

`bench --peers standby-feedback --store-medium disk`, with 3 replicas.

| Slipstream | Standby | Commit on the primary, p99 |
|---|---|---|
| 17 / 80 / 188 | 15 / 133 / 276 | 50 |
| 21 / **115** / 381 | 19 / 248 / 572 | 59 |

### A production schema

`bench production-schema`, with PostGIS, pgvector and keyless tables, on 3 replicas in memory. The relay stayed on the WAL decoder, and no read failed. A replica used 3.3 to 3.5 cores.

| Slipstream | Standby |
|---|---|
| 32 / 87 / 139 | 17 / 72 / 189 |
| 33 / 91 / 237 | 17 / 66 / 120 |
| 33 / **301** / 603 | 20 / 620 / 976 |

### Twelve replicas on one machine

`bench full`, with [stores in memory](../../../docs/store-media.md), alternating with the previous release. Each run included a new base image of every replica. The host withheld 0.7 to 1.8 cores in the first three rows.

| This build | bbbd2b3 |
|---|---|
| 152 / 686 / **2,240** | 120 / 589 / 1,396 |
| 163 / 549 / 1,059 | 187 / 1,180 / **2,437** |
| 119 / 568 / 1,538 | 162 / 692 / 1,556 |
| On a quiet host, with a slightly earlier build: 84 / 311 / 714, 81 / 272 / 492 and 66 / 174 / 384 | 67 / 190 / 432 and 61 / 199 / 467 |

A replica uses 1.8 to 1.9 cores in both, and writes 8 to 10 MB/s. **The limit is CPU time:** 27 to 30 of the 32 cores are busy. Each store's files take up to 3.9 GiB of memory. Twelve stores on one disk [saturate it](twelve-replicas.md).

## Bulk jobs

`bench jobs` at 3,000 bookings/s, with one replica and a probe of the job's table, which was never unavailable. Maximum lag in milliseconds:

| Job | Slipstream | Standby |
|---|---|---|
| One `UPDATE` of 5M rows | 59 | 54 |
| The same after a `TRUNCATE`; with triggers disabled; before a `DROP TABLE` | 63; 59; 80 | 40; 47; 38 |
| The same, and a second pass over a tenth | 37 | 36 |
| Create a partition and insert 5M rows | 103 | 48, and the table blocked for 12 s |
| Fill a table, add its key and attach it | 128 | 89 |
| Fill a table and swap it in | 186 | 368 |
| 200 sessions update 20,000 rows each | 118 | 685 |
| 64 sessions update 50,000 rows each | **1,126** | 1,326 |
| Updates of 5,000 to 10,000 rows from 4 sessions, at full speed | 94 | 1,251 |
| `COPY` of 2M rows in each of 4 sessions | 154 | 1,295 |
| 60M rows of a table that the replica excludes | 48 | 47 |
| Four values of 200 MB | **3,189**, and 25 reads refused | 180 |

At 40,000 bookings/s, the job with the `TRUNCATE` reached 85 ms, and the standby 93.

Generated jobs ran with all nodes on one machine of 8 cores:

| `--generate` | Under 1 s | The standby | Worst job |
|---|---|---|---|
| 24 jobs of 2M rows, from the seeds 9100, 9200 and 9300 | 18 | 14 | 64 sessions on wide rows: **4,928** against 2,518 |
| pgoutput, 500 bookings/s, 10 jobs of 100,000 rows from the seed 9400 | 10 | 10 | 790 against 224 |
| The first 5 of those with 500,000 rows | 3 | 5 | 200 sessions: **5,597** against 278 |

In the first series, a table that the job locked was unavailable for up to 9.2 s, and always for less than on the standby. Two jobs of 64 and 200 sessions made their table [catch up](../../../docs/bulk-jobs.md#a-replica-that-is-behind-at-the-commit) for 2 and 5 s.
On pgoutput, one walsender limits larger jobs: those of 1M to 5M rows lagged 6 to 38 s.

`bench jobs --generate N --job-kind migration --rate 20000`, five seeds from 563076075:

| Measure | Slipstream | Standby |
|---|---|---|
| Lag of the other tables: p99; maximum | **0.3 to 1.5 s**; 0.4 to 1.7 s | 3.7 to 10.8 s; up to 10.9 s |
| The migrated table is unavailable, in the three short and the two long migrations | 0 to 3.5 s; **28 and 34 s** | 1.5 to 7.2 s; 15 and 12 s |
| Failed dashboards in those | None; **20 of 38 and 24 of 36** | |
| The primary's time for the DDL | 1.1 to **9** times that without Slipstream | |

DDL is applied after its commit, one object at a time. Among 10,000 tables, on 4 cores, 100 statements lag 0.2 to 0.6 s, and **300 new partitions 5 s**. [The journal](../capture/large-schemas.md) has further cases.

## A store on a slow disk

The jobs are in `test/jobs`, and the replica had 2 to 4 cores. The journal has the methods for [writes](../store/store-checkpoints.md), [cold data](../store/cold-data.md) and [seeds](../seeding/seeding.md).

| Load | Slipstream | Standby |
|---|---|---|
| Uniform updates of 10M rows, 20,000 a second, 125 MiB/s | 30 MiB/s written; at most 0.4 s | 18 MiB/s |
| The same with the column indexed, 15,000 a second | 49 to 74 MiB/s; at most 2.0 s, just after a start | 23 to 32 MiB/s at 20,000 |
| 4.2 GB in 0.5 GB with reads of 1 ms: 3,000 indexed updates, 6,000 inserts, 8,000 updates a second | At most 0.8, 0.5 and 1.6 s | 0.4 s, with page images from the primary |
| 13 GB in 8 GB of memory: updates a second under 2 s, at 16,000 and 3,000 IOPS | 10,000; 3,000 | 4,000, perhaps limited by its link; 3,000 |
| A scattered rebill of that table | 43 s; 127 s | 73 s; 218 s |
| Seeding it, against `pg_basebackup` over a link that limited the latter | 349 s and 17.3 GB written | 287 s and 13.2 GB |

`bench seeding --peers logical --rows 5000000 --rate 3000` took 19 to 21 s on 8 cores (3 runs), against 36 to 41 s for a subscription's initial copy.
A seed takes 11 to 14 CPU-s for each GB, a part of them on the primary: 14 to 17 s for 3.9 GB with all nodes on 4 cores, against 5 s for `pg_basebackup`.
On the idle 32-core machine, 15M rows (1.9 GB on the primary) took 15.4 and 10.9 s, against 11.0 and 4.5 s.

## Cloning

`bench cloning --store-medium disk --rows N` at 10,000 bookings/s, with all nodes on 11 CPUs and one disk of a busy machine. The ranges are of three runs.

| Rows | Store | Transfer | Until the [clone](../../../docs/cloning.md) is current | Until a standby from `pg_basebackup` is | Peer's highest staleness |
|---|---|---|---|---|---|
| 2M | 0.55 GB | 1.2 to 2.2 s | 2.7 to 4.9 s | 2.1 to 3.5 s | 0.5 s |
| 8.5M | 2.1 GB | 3.4 to 4.1 s | 5.3 to 6.8 s | 4.5 to 6.3 s | 1.1 s |
| 18M | 4.3 GB | 5.4 to 6.8 s | 6.8 to 9.5 s | 5.7 to 8.7 s | 1.6 s |

On the idle 32-core machine, the clone of 8.5M rows was current after 3.1 to 3.3 s and the standby after 3.3 to 5.7 s, and the peer stayed under 0.3 s.
This store has 1.6 to 1.8 times the standby's bytes, and the disk writes 0.8 to 1.0 GB/s. A clone takes about 1.4 CPU-s per GB on the peer, and 1.9 on the new replica.
Through a proxy with a round trip of 100 ms, the files arrived at 520 to 690 MB/s over 10 Gbit/s, and compressed at 300 to 370 MB/s over 1 Gbit/s.

## Other scenarios

| Scenario | Result |
|---|---|
| `orders`, while the host withheld 3.6 cores | 260 / **7,264 / 7,834**, with reads refused for 5.9 s; the standby 278 / 872 / 1,222. The replica used 3.0 times the standby's CPU time. |
| `rebill --replicas 1 --store-medium disk`, while it withheld 1.1 cores | 24 / 139 / 210 and 2.2 cores; the standby 18 / 93 / 133 and 1.1 cores |
| `bookings --store-medium disk`: 100,000 a second, 3 replicas | 24 / 76 / 120 |
| A [switchover](../relay/switchover.md#measuring-it) at 40,000 bookings/s with 1M rows open, on 8 cores | Fresh again 0.4 to 1.1 s after the promotion (3 switchovers) |
| One of twelve replicas in memory is killed | Under 2 s after 20 s, or 24 s without its files. The others stayed under 0.44 s. |
| [An hour](../store/store-vacuum.md) of 4,000 bookings/s, 42 rebills of 2M rows and readers of 4 minutes, on 8 cores | 9 / 26 / 144. The rebilled table had 2.3 times the primary's size. The small, hot one had 3.6 times, and still grew slowly. |

## Reads through the gateway

`bench reads --duration 6s --rows 200000 --clients 8` on 8 cores, three runs:

| Machine | Point queries a second | Share of a direct TCP connection |
|---|---|---|
| Idle | 44,000 to 47,000 | 81 to 90% |
| Every core busy | 23,000 to 28,000 | **49 to 56%** |

Without [pinning](../../../docs/reading.md#cpu-use-of-busy-sessions) the rates are less than half. A `min_lsn` read right after its write answers within 14 ms at p99.

## Throughput and roofline

`bench drain --backlog 1000000 --rows 2000000` on 8 cores, the median of three runs:

| Stage | Bookings/s | Rebill rows/s | CPU time for a booking; for a row |
|---|---|---|---|
| Relay, through to the durable log | 698,000 | 1,860,000 | |
| Replica | 247,000 | 563,000 | 8.2 µs in Go and 16 in the store; 3.8 and 9.4 |

On 32 cores a running store [drained](../apply/measured-weights.md) one transaction at 1.1M to 1.9M rows/s with integer keys, and at about 0.6M with uuid or text keys. Medium transactions drained at 0.7M to 1.2M.

| Stage | Limit |
|---|---|
| Relay | One decoding goroutine |
| Store | CPU time, spread over many functions. One connection applies about 200,000 rows/s, so a batch gets up to eight and a transaction up to sixteen. |
| Many workers | PostgreSQL's [eight WAL insertion locks](../apply/wal-buffers.md) |
| A store on disk | Page images after each checkpoint, whose interval [bounds the recovery time](../../../docs/operations.md#checkpoints) |

At the full load a replica needs about 1.5 cores for its store and 0.45 for its Go process, which peaks at about 420 MiB.

pgoutput carried about 230,000 updated rows a second without small transactions. That was not measured again.
