# Power loss with early inserts

## Problem

[Early inserts](../apply/lag-floor.md#early-inserts) commit before their batch, and recovery deletes them through `slipstream.undo`. Crash points and kills had tested that,
but they keep the page cache. A power loss ends the WAL at its last flush, which can be anywhere in a batch, or in the recovery itself.

## Method

A primary (6 cores), two relays on the wal source (2 cores), three replicas (4 cores) and the load generator each had an AMD EPYC virtual machine, with PostgreSQL 15.18.
A power loss kills a machine's programs and drops its unsynced writes; it tears no 4 KiB block. Most restarts followed within 1 to 3 s. The build was cd91e14.

```sh
slipstream-lab chaos observe cluster.json --full-load --rate 12000 --rows 500000 --load 0.5 --clients 8 --rebill-pause 20s --duration 640s --output-dir run
slipstream-lab chaos check run --fault-file faults.jsonl
```

The workload included table rewrites. The stores wrote 1.0 to 1.4 rows of `slipstream.undo` for each of `slipstream.progress`, so early inserts were the usual path.

Recovery does not log what it deletes. But a crash resets a store's statistics, and the workload never deletes a booking or an event. So `n_tup_del` of those two tables, sampled
four times a second, counts the undone rows with an unchanged build. It misses an undo that the next loss follows at once.

## Runs

| Seed | Bookings/s offered | Losses of replicas, relays, the primary | Recoveries that undid inserts | Checked reads | Violations |
|---|---|---|---|---|---|
| 5001 | 12,000 | 68, 8, 3 | 12 | 72,892 | **P3: a relay's recovery of 232 s** |
| 5002 | 16,000 | 46, 1, 0 | 8 | 58,905 | 0 |

**No answer was wrong or stale, no durable position was lost, no replica seeded again, and all final checksums were equal.** The 20 recoveries deleted 116 to 25,628 rows each.
Replicas recovered within 28 s of a loss of their own.

- Seed 5001 cut all three replicas together, once four times in a row within about 15 s, and four times with disks capped at 60 MiB/s and 1,500 operations a second. Two of its losses hit all six servers at once.
- Seed 5002 cut one replica at a time, about every 6 s.
- 14 losses came before the replica had resumed apply after the previous one.

One replica flushed its WAL continuously (`wal_writer_delay=1ms`, `wal_writer_flush_after=0`), which I expected to end the WAL inside a batch more often. It did not: 6 of its 39 losses needed an undo, and 14 of the others' 75.

### The late relay

After the first loss of all servers, the primary's redo took 28 s. One relay then recovered in about 30 s more, and the other stayed up to 32 s behind for three minutes. Replicas used the first.
The late relay read mostly 10 to 22 MB/s, and the load wrote about 16. It had lagged at those rates since before its own first fault.
In the next run the same machine caught up at 45 MB/s, with 60% of its CPU time idle. The link is the likely cause, but no traffic or steal time was recorded during the violation.

### An abandoned run

Seed 5003, on ddbc9ee, left time for autovacuum between the losses. Each store truncated a table, the replicas then lost power 18 times in all, one recovery undid 540 rows, and none seeded again.
But the test script restarted the primary while its old lock file still looked valid, so it stayed down, and only the first 6 of those losses were followed by apply. The history was not checked.

## With prepared segments

A tester who wrote none of the checked code repeated this with 1M-row rebills, 8 s apart, and with kills of the store between the losses. With default settings a [segment](../apply/stream-segments.md) exists only during a commit or a hang,
and no loss hit one. So one replica had the defaults, one `--segment-rows 100000` and one `--segment-rows 10000`. The primary had 6 cores in the first run and 8 in the others.

```sh
slipstream-lab chaos observe cluster.json --full-load --rate 10000 --rows 1000000 --load 0.5 --clients 8 --rebill-pause 8s --duration 540s --output-dir run
```

| Seed | Build | Source | Bookings/s offered | Losses of replicas, relays, the primary | Losses with prepared transactions | Store kills | Streams kept | Checked reads | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 6001 | 4c61301 | wal | 10,000 | 17, 12, 0 | 7 | 16 | 6 | 73,620 | 0 |
| 6002 | 6cde7a1 | wal | 10,000 | 57, 7, 2 | 23 | 3 | 0 | 90,790 | **4 of P5, from a wrong fault file**; then 0 |
| 6003 | 6cde7a1 | pgoutput | 2,500 | 27, 2, 0 | 18 | 18 | 8 | 67,225 | **2 of P5: a slot 15.1 s behind** |

**No answer was wrong or stale, no durable position was lost, no replica seeded again, and all final checksums were equal.** Every recovery took under 18 s, and 24 undid early inserts.
The stores logged `recovering prepared transaction` for 3 to 104 transactions after those losses, close to the number of segments in `pg_prepared_xacts` just before.
Seeds 6002 and 6003 cut all three replicas together, and one loss of seed 6002 hit all six servers.

- **Seed 6002.** The fault file ended the primary's losses when its server was started. Four rebills then got `57P03` during PostgreSQL's own 12 to 15 s of crash recovery. `primary-kill` ends when the primary accepts connections,
  so I took those two times from its log, and a second model confirmed them. The same history then has no violation, and P3 also held from the earlier times. The run was not repeated.
- **Seed 6003, still open.** 80 s after the last fault, both relays detected that [a stream may have missed a schema change](../sources/pgoutput-corrections.md#a-stream-that-misses-a-schema-change) and decoded the open rebill again, one of them twice.
  Each walsender used a whole core. All replicas refused reads for 28 s, which no rule judges, and that relay's slot exceeded the 15 s bound in two samples.
- **Seed 6001.** All replicas refused reads for 8 s without a fault. The primary had 20% of steal time and sent about 50 MB/s, while two relays needed 40 MB/s each.

## With segments by default

Another tester repeated that command once on d45e30f, for 640 s, with the wal source and default settings on all three replicas. The fault file ended a loss of the primary when it accepted connections.

| Seed | Bookings/s | Losses of replicas, relays, the primary | Losses with prepared transactions | Recoveries that undid inserts | Checked reads | Violations |
|---|---|---|---|---|---|---|
| 8101 | 9,997 | 62, 16, 2 | 12 | 10 | 103,053 | 0 |

**No answer was wrong or stale, no durable position was lost, no replica seeded again, and all final checksums were equal.** The longest recovery took 20.2 s, and 20 rebills committed.
Fifteen times all three replicas lost power together, once with the other three servers. Once both relays did. The stores recovered 2 to 5 prepared transactions after each of the 12 losses.

## Not covered

- A power loss between a decision and its deferred changes: no restart of seed 8101 found any.
- A checked run with a truncation by autovacuum shortly before a loss. Frequent crashes probably kept autovacuum from running, since seeds 5001 and 5002 missed the [size guard's false alarm](../benchmarks/separate-machines.md#an-abandoned-deployment) that cd91e14 has.
- PostgreSQL versions other than 15, torn blocks, and 40,000 bookings/s, which these machines' links cannot carry.
