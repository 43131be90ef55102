# The figures of release d656498

This was its page on performance.

Benchmarks describes the workload and how lag is measured. Unless stated, a figure is one run of
`slipstream-lab bench` with default settings and the WAL decoder, on PostgreSQL 18.6 and a 32-vCPU AMD EPYC virtual machine with
128 GiB and one disk, which the primary, the relay, the replicas and the clients share. Bookings commit with `synchronous_commit=off`;
`fsync` is on everywhere. Lag is p50 / p99 / maximum in milliseconds. The checksums matched in every run.
† marks figures from before the [present batching](../apply/lag-floor.md), checkpoints and settings of the primary. They have not been measured again.
‡ marks figures from before segments were the default. So are all figures from separate machines, and those of 6 and 8 replicas, `wide-rows`, `uuid-keys` and `many-tables`.

**Lag includes the primary's own commit time**, and on these machines that varies with the host and its disk. The tables show its p99.
§ marks a run during which the host took 3 or more cores away.

## 40,000 bookings/s and a 5M-row rebill, 3 replicas

The primary held its rate in each run. Reads were refused only in the run marked §. [The journal](../store/store-checkpoints.md#runs-before-segments-were-the-default) has nine earlier runs.

| Slipstream | Commit on the primary, p99 | One physical standby, in the same run | Its `hot_standby_feedback` |
|---|---|---|---|
| 18 / 47 / 171 | 24 | 14 / 53 / 175 | On |
| 18 / 57 / 171 | 31 | 15 / 736 / 1,039 | Off, the default |
| 19 / 58 / 208 ‡ | 24 | 15 / 471 / 1,034 | Off |
| 20 / **320 / 510** | 234 | 21 / 646 / 1,043 | Off |
| 20 / **676 / 1,599** | 379 | 20 / 691 / 1,097 | Off |
| 66 / **1,444 / 3,689** ‡ § | 619 | 73 / 1,428 / 2,041 | Off |
| Commit 284627f: 186 / 934 / 1,911 | 84 | | |

**While the primary's commits are prompt, Slipstream's p99 is an eighth or less of a default standby's, and about equal to that of a standby with feedback.** A default standby pauses its replay for conflicting queries.
With feedback it holds back the primary's vacuum instead, and has the lower median. Half of its p99 is out of reach: the primary's commit and the probe alone take [about 21 ms](../apply/lag-floor.md).
The goal of 100 ms was missed whenever the shared disk or the host delayed the primary's own commits.

With `--source pgoutput` and one replica, lag was 64 / 100 / 101 s † and every read was refused. The limit is the walsender.

## Six to twelve replicas

| Deployment, 40,000 bookings/s and 5M rows | Lag | Commit on the primary, p99 |
|---|---|---|
| 6 on one machine, whose disk sustains 300 to 500 MB/s | 20 / 1,126 / **2,394** | 686 |
| 8 on that machine | 202 / 1,610 / **2,444** | 1,266 |
| 12 on that machine (`full`); 79 GB of disk, and 39,040 bookings/s | 444 / 20,133 / **27,653** | 2,644 |
| The same ‡; 74 and 76 GB | 285 / 6,427 / **10,205**; 456 / 7,967 / **19,730** | 2,323; 2,151 |
| 12 on a machine whose disk sustains about 700 MB/s; 59 GB. The measured time ended 5 s after the rebill; lag then reached 4 s. ‡ | 123 / 2,093 / **3,265** | 1,310 |
| 12 on one machine, with all data on a tmpfs and `max_wal_size=768MB`. This only shows what the disk costs. † | 86 / 354 / 749 | 56 |
| 12 on an 8-core machine each, the relay on the primary's machine | 37 / 90 / **458**; 36 / 77 / 162 | 43; 32 |
| The same with 4 cores each; six replicas in each of two runs, at 37,600 bookings/s | Each replica's p99: **101 to 178**; at most 404 | 39; 44 |
| 4 cores each, without the lower priority of long queries | 37 / **439 / 1,324**; 55 / **484 / 1,829** | 31; 38 |
| The relay on its own machine, behind a link of 55 MB/s † | 515 / 20,597 / **21,664** | 111 |

**One 32-core machine with one such disk does not carry twelve replicas through a 5M-row rebill.** Each store writes 25 to 35 MB/s of WAL, and as much again in data pages
if its checkpoints keep up. Twelve and the primary need about 700 MB/s, with bursts above 1,000, and keep 26 cores busy. On [a slower disk](twelve-replicas.md#the-disk-measured) the primary's own commits
wait seconds. Give replicas their own disks or machines.

With 8 cores, every replica had a p99 of 69 to 98. That was measured without the lower priority of long queries. On 4 cores the dashboard's parallel scan competes with apply, and that priority halves the median replica's p99, from 252 to 126 on the same machines.
The 8-core primary was at its limit. It wrote the rebill in 86 to 111 s, with 35,000 to 40,000 bookings/s meanwhile. In the run with the 458 it averaged 38,752 bookings/s, and one of its commits took 365 ms.

The [separate machines](separate-machines.md#twelve-replicas-with-4-and-with-8-cores) were virtual, ran PostgreSQL 15, and were connected through tunnels that carried 40 to 60 MB/s.
The load's WAL saturates such a link, so a standby there fell seconds behind and is no fair comparison.

## 100 replicas

Two cores each, on the same kind of machines, behind five relays; 1M shipments and 300 clients. [The journal](separate-machines.md#100-replicas-with-early-inserts-and-scheduled-heartbeats) has the deployment.

| Bookings/s | No rebill | The first 1M-row rebill of a bulk-loaded table | A later one | Of a table without [room for updates](#room-for-updates) |
|---|---|---|---|---|
| 20,000 | 23 / 63 / 315 | 29 / **602** / 2,484 | 27 / 134 / 765; 27 / 135 / 879; 27 / 131 / 574 | Four runs: p99 of **1,890 to 6,815**, at most 12,836 |
| 30,000 | | | 31 / 300 / 1,438 | |
| 40,000 | 33 / 183 / 923 | | | |

In the first rebill 89 replicas had a p99 under 500 ms, and no read was refused. It nearly saturates two cores, and a rebill without room does. The primary spent 0.024 to 0.041 cores on 100 replicas, and 0.031 to 0.047 on one.
The primary has four connections and 10 heartbeat commits a second for each of its relays, whatever the number of replicas. Readers that wait for a heartbeat raise that to at most 100.
An idle primary used 0.012 cores with 1 and with 100 relay clients, also through a second relay (`go test ./internal/relay -run xxx -bench Heartbeats -benchtime 5x`, one 32-core machine).

## Other scenarios, with 3 replicas unless stated

| Scenario | Lag | Remark |
|---|---|---|
| `--rows 2000000 --rate 10000 --replicas 1` ‡ | 11 / 26 / 37 | In the same run, a logical subscription: 4,683 / 12,417 / 12,703. A standby: 9 / 23 / 46, and with feedback 9 / 23 / 38. |
| `bookings`, 100,000 a second | 26 / **108** / 158; 24 / **105** / 175 | The peak is at the start, while the primary catches up on its warm-up at up to 136,000 a second. After 8 s the maximum was 63. [Other runs](../apply/lag-floor.md#later-runs-at-100000-bookingss) had 112 to 265. |
| `large-transaction --rows 50000000 --rate 1000` ‡ | 10 / 37 / 223 | 1 replica. Its Go process peaked at 419 MiB, and spilled 5 GB. |
| `concurrent-rebills` | 21 / 418 / 591 | The primary wrote 204,000 rebill rows/s. |
| `long-reader` ‡ | 16 / 30 / 251 | 1 replica, ten minutes |
| `wide-rows` | 10 / 52 / 255; 19 / 77 / 154 § | |
| `uuid-keys` | 24 / 471 / 837 | The primary's commit took up to 512. |
| `many-tables` | 21 / 56 / 319 | |
| `kill-relay` | 19 / 215 / 605 | No read refused |
| `kill-relay --relays 1` † | 26 / 1,005 / 1,576 | No read refused |
| `kill-replica` | 18 / 1,298 / 2,882 | Under 2 s again after 2.9 s. A crash of its store takes longer. |

`seeding` copied 20M rows under load in 24 s from the primary and 21 s from a peer. A subscription's initial copy took 146 s.

### Other transactions

Seconds from the commit until a `min_lsn` read answers, on 2M rows with one replica and no other load. [The journal](untuned-workloads.md) has the method and further cases.

| Transaction | Lag |
|---|---|
| An insert, update or upsert of every row, with integer, text or composite keys | About 0.1 |
| An update of every row, and then of every tenth row again | 1.6 |
| An update of every row of a keyless table | 1.1 |
| A delete of every row, by a random text key | 0.7 |
| `CREATE TABLE` or `TRUNCATE`, and a load | 1.7 to **3.1** |
| `ADD COLUMN`, and an update of every row | **4.3** |
| Creating 300 partitions | **3.9** |

A replica on 4 cores that 20 clients saturated with scans had a p99 of [87 to 100 ms](../gateway/reader-priority.md), at 20,000 bookings/s and a 1M-row rebill.

## Reads through the gateway

`bench reads --duration 6s --rows 200000`, as a percentage of a direct connection to the primary's TCP port (and to the store's Unix socket). Machines A and B have the same size.

| Clients | Point query on A | Point query on B |
|---|---|---|
| 8 | 109 (94); 109 (94) | **66** (54); **66** (57) |
| 32 | 116 (107); 115 (104) | 82 (72); **75** (64); **59** (49) |
| 300 | 88 (88) | **71** (67); 98 (87) |

With one client, the aggregate reached 98 to 118% in these twelve runs, except once **87%**, and a fetch of 100,000 rows 98 to 156%, except once **82%**.
Point queries gain from pinning busy sessions, which needs idle CPUs. [Without any](../gateway/gateway-speed.md#where-80-is-out-of-reach), they reached 39 to 55%.
With 8 clients the gateway answered 41,000 queries a second on B and 50,000 on A, and the direct connection 62,000 and 46,000. [A host that takes cores away](../gateway/gateway-speed.md#on-a-busy-host) can cost pinned sessions more than direct ones.
A `min_lsn` read right after its write answered within 11 to 14 ms at p99.

## Throughput and roofline

`bench drain --backlog 2000000 --rows 3000000`:

| Stage | Bookings/s | CPU per booking | Rebill rows/s | CPU per row |
|---|---|---|---|---|
| Relay, through to the durable log | 927,000 | 3.8 µs | 2,163,000 | 1.9 µs |
| Replica | 351,000 | 3.8 µs in Go, 12 µs in the store | 591,000 | 3.6 µs in Go, 6.9 µs in the store, on 16 workers |

| Stage | Limit | Bytes per booking / per rebill row |
|---|---|---|
| Primary to relay | The walsender and its socket: 1.5M to 3.2M bookings/s. It uses 0.08 cores at full load. | 625 / 455 of WAL |
| Relay | One decoding goroutine: about 1.0M bookings/s or 3M rows/s. The relay reaches about 90% and 70% of that. | About 100 per change, before compression |
| Store | CPU: index descents that miss the cache. One connection applies about 80,000 bookings/s or 200,000 rows/s, so a batch gets up to eight and a transaction four, or sixteen if it outpaces them. | About 400 / 150 of WAL (480 on full pages), and the data pages |

At full load a replica needs 1.4 to 1.5 cores for its store, 0.4 for its Go process and about 80 MB/s of disk writes. A physical standby needs 0.9 cores.
The Go processes peaked at about 420 MiB.

### Room for updates

An update costs about a third if the row's page has room for the new version. A store chooses each table's fillfactor from the updates that it, or the primary before the
seed, has seen: 49 once half the rows have been updated, and 10 for a small table whose rows are updated repeatedly. A seed also leaves that room once in other keyed tables,
up to half of `shared_buffers` in all, and later inserts may fill it. A table that large transactions load later gets the same room, until small transactions have inserted 10,000 rows into it or such tables together exceed `shared_buffers`.
A table with room is twice as large, and [a scan of it was 12% slower](../store/store-row-cost.md#room-for-the-first-mass-update).
A first rebill of a table without room was applied at 240,000 rows/s †. A table that grows by small transactions has none until its third rebill.
