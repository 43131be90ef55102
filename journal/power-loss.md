# Power loss with early inserts

## Problem

[Early inserts](lag-floor.md#early-inserts) commit before their batch, and recovery deletes them through `slipstream.undo`. Crash points and kills had tested that,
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

## Not covered

- A checked run with a truncation by autovacuum shortly before a loss. Frequent crashes probably kept autovacuum from running, since these runs missed the [size guard's false alarm](separate-machines.md#an-abandoned-deployment) that cd91e14 has.
- pgoutput, PostgreSQL versions other than 15, and torn blocks.
