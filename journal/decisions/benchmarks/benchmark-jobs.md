# Measuring any job, and a refusal outside the reported lag

## Problem

The benchmark had one bulk job, the plain rebill, and apply was tuned to it. Ordinary variations of it stalled every table of d656498.
Maximum lag in seconds, with one replica, 3,000 small transactions a second and 16 cores of a busy machine (single runs):

| Job | d656498 | Standby with feedback |
|---|---|---|
| One `UPDATE` of 5M rows | 0.04 | 0.12 |
| The same after `TRUNCATE` of a 100-row table; between `DISABLE` and `ENABLE TRIGGER`; before `DROP TABLE` | 21.1; 20.0; 30.0 | 0.12; 0.20; 0.12 |
| Create a partition and fill it; fill a table and swap it in | 9.5; 11.1 | 0.09; 0.90 |
| Fill a table, add its key and attach it | parent unreadable for 6.9 | 0.05 |
| A second pass over a tenth of the rows | 1.7 | 0.13 |
| 64 sessions of 50,000 rows; 200 of 20,000 | 4.1; 10.8 | 1.56; 0.58 |
| Transactions of 5,000 to 10,000 rows at full speed | 21.1 and growing | 0.31 |
| `COPY` from four sessions | 5.1 | 1.29 |
| Four values of 200 MB | 21 to 50 | 0.13 |
| A key change beside a TOAST value, in a job on 10M rows with random keys | 76 | 0.95 |

## Decision

`bench jobs` runs any SQL through `psql` or `pgbench`, so the lab has no SQL parser, and a user's nightly script runs as it is. Each job gets a new cluster. Reusing one would save about 7 s a job,
but the next job would meet the previous one's vacuum and checkpoint.

The generator keeps no model of the schema. Each step is valid after any other, also after a rollback, because it names what it creates by its own number and takes its keys from a range of its own.

The first probe query was `SELECT ... LIMIT 0`. It takes the table's lock, but reads no row, so it cannot show an error that the scan raises. A probe without a condition would scan dead rows after a mass delete, and that time
would count as a wait. So it reads one row by its key.

## A refusal of 12.2 s beside a maximum lag of 3.1 s

One run with twelve replicas reported both. The cause, by reading: after the measured time, the benchmark walked all data directories and read every backend's page tables, and stopped the load only after that.
Markers of that period did not count, but its refusals did. So the replica really was over 12 s behind, under load. The load now stops first, and every marker after the warm-up counts.

## Generated jobs on cfe401a

[The earlier figures](earlier-figures.md#bulk-jobs) have the summary. These seeds exceeded 1 s with 2M rows on 8 cores, and are where to continue:

| Seed | Job | Maximum lag, ms | Standby |
|---|---|---|---|
| 9301 | 64 sessions, 40 further columns, 8 partitions | 4,928, and 74 failed reads | 2,518 |
| 9300 | 200 sessions | 2,767 | 1,602 |
| 9205, 9303, 9203 | A column with a volatile default, among other steps | 1,391; 1,271; 1,002 | 1,207; 1,084; 1,083 |
| 9104 | No key, and a TOAST value in each row | 1,109 | 1,005 |

Three alternating pairs with d656498 on such a machine showed what the rebuilt apply and the frozen seed cost. A seed of 5M rows takes 18.8 to 20.5 s instead of 13.2 to 14.8. A booking takes 7.2 to 8.8 µs in Go
instead of 5.9 to 6.6, and a rebill's row 9.0 to 9.6 µs in the store instead of 7.7 to 8.1. Bookings drain at 244,000 to 261,000 a second instead of 230,000 to 239,000, and rows at 546,000 to 582,000 instead of 572,000 to 615,000.

On 32 cores, three disk stores had 21 / 115 / 381 and 17 / 80 / 188 ms in the plain rebill, and d656498 had 17 / 40 / 334 between them. The primary's own commits had a p99 of 59, 50 and 19 ms, and a test on two cores overlapped the first run.
The new checkpoints may delay a primary that shares their disk; that was not examined. At 100,000 bookings/s the p99 was 76 ms against 68.

## Resulting rules and constants

Each job gets a new cluster. Its set-up runs in `psql` before the replicas attach, followed by `VACUUM (ANALYZE)`. The job runs once, under the load, which continues until the replicas
are under 2 s again. All replicated tables are then compared with the primary's. The output ends with one row for each job, and each job's SQL is saved beside its report.

A generated bulk job has a table of `--job-rows` rows (5M; fewer if they are wide) with one of 8 kinds of key, 5 widths, up to 3 further indexes and perhaps partitions. It is one transaction of
1 to 3 bulk steps and up to 4 small ones, such as DDL, in any order and partly in savepoints. About one in seven is many medium transactions from 4 to 200 sessions instead.

`test/jobs` has jobs for a store's disk: `uniform-updates` and `indexed-updates` on 2 GB, and `cold-updates` and `scattered-rebill` on 13 GB, which are meant for a replica with 8 GB of memory.
For replicas on other machines, load the set-up file with `psql` first, and pass `--cluster` instead.

A generated migration has 2 to 5 steps, with the statements and transactions of Rails, Django or pg_partman. Its table has a fifth of `--job-rows`, and none or up to 1,000 partitions.
Its dashboard query lasts 1.5 s, and checks the table's rows and columns. A name that ends in `-rewrite` marks a migration that is not online. The report names each missed goal:
