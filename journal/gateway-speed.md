# The gateway's cost per query

**Goal.** 80% of a direct connection's point-query throughput and 90% for scans, with 300 clients.

All figures are provisional: PostgreSQL 15, everything pinned to 8 cores of a shared 32-core machine with a load average
of 18 to 100, 100 snapshots published a second. `go test ./internal/gateway -run - -bench Pgbench -benchtime 1x`.

## Result: the point-query goal is missed when the CPU is saturated

| Load, 300 clients | Direct, queries/s | Gateway, queries/s | Ratio |
|---|---|---|---|
| Point queries, three alternating 4 s runs | 62,100 / 46,800 / 76,700 | 37,500 / 32,700 / 44,100 | 60 / 70 / 58% |
| The same, 10 s runs | 53,400 / 54,200 / 68,900 | 34,300 / 32,000 / 33,700 | 64 / 59 / 49% |
| 10,000 rows returned, 10 s runs | 886 / 790 / 763 | 893 / 802 / 875 | 101 / 102 / 115% (82% in an earlier 4 s run) |
| Aggregate over 50,000 rows, one run | 825 | 841 | 102% |

CPU per point query: direct, 22 µs in pgbench and 87 µs in the store; through the gateway, 27 µs, 133 µs and 55 µs in the
gateway. For the rows it is 7.2 ms against 8.5 ms, so expect about 85% there on a machine that is saturated and otherwise idle.

## Roofline

A proxy needs two receives and two sends per query. System calls are 64% of the gateway's profile and the two sends alone
47%. With those 35 µs and a free import, the ratio would be 109 / (109 + 35) = 76%. So no design with a backend per
client reaches 80% on this machine when the CPU is the limit.

## Attempts

| Change | Effect by itself |
|---|---|
| Import and query in one write; no decoding of rows; prepared `ROLLBACK AND CHAIN` in place of `COMMIT` and `BEGIN` | In the first version; not measured separately. |
| Keep the block while the snapshot is unchanged (25 ms at most) | In the first version. With 8 clients the store's CPU per query equals a direct connection's (65 µs). With 300, a client sees a new snapshot at almost every query, and the import adds about 45 µs, with no single hot function. |
| `recvfrom` and `sendto` as raw system calls | **Kept.** Gateway CPU 56 / 56 / 62 → 47 / 52 / 47 µs; 36,600 / 35,200 / 31,800 → 40,400 / 36,700 / 41,500 queries/s. I expected most of the gain at low rates, from not waking the runtime's monitor thread. There was none there (260 µs either way at 3,000 queries/s, including the publisher and logins). |
| `SCHED_BATCH` for client backends | Worse: 31,300 / 30,400 / 36,800 against 37,500 / 32,700 / 44,100 queries/s. |
| `GOMAXPROCS=2`, hoping for larger batches per wakeup | Much worse: 20,500 / 17,400 / 20,500 queries/s. |
| 128 KiB instead of 32 KiB per backend read | No change in gateway CPU (1,362 / 1,321 / 1,235 against 1,317 / 1,355 / 1,222 µs per 10,000 rows). |

## The snapshot check on 14 and 15

Three alternating 10 s runs, 8 clients, PostgreSQL 15, load average above 60. The machine's speed drifted by 25%, so
pgbench's own CPU per query is the reference.

| | Gateway, µs | Store, µs | pgbench, µs | (Gateway + store) / pgbench |
|---|---|---|---|---|
| Without | 54 / 65 / 57 | 63 / 75 / 59 | 24 / 28 / 24 | 4.88 / 5.05 / 4.82 |
| With | 71 / 68 / 72 | 85 / 66 / 80 | 30 / 29 / 30 | 5.16 / 4.65 / 5.17 |

That is about 2%, within the noise; the raw figures are 16% higher. With 300 clients the store's figure ranged from 48 to
292 µs and shows nothing. Simple queries and pipelines pay one more send per statement, which was not measured.

## Not built

- Sending inside the poller's read callback, which saves the `recvfrom` that fails with `EAGAIN`. All four receives and
  the polling are 17% of the gateway's profile, so this is worth under 1% of a query.
- Running the autocommit reads of all sessions of one role on a few shared backends. It would share imports and keep the
  backends' caches warm (65 µs with 8 backends against 113 µs with 300 in the same run), and is the only way to 80% that I
  see. It needs prepared statements and settings to be multiplexed, and a slow query would delay other clients.
- Reusing a snapshot that meets the demand but is not the newest. One client could then read older data than another
  already has, on the same replica.

A `min_lsn` read right after its write, on an idle cluster (`go test ./test/clients -run - -bench ReadYourWrites`, one run
of 500 reads each): p50 9.0 ms and p99 14 ms; with the LSN past the last commit, 8.5 ms and 20 ms.

The benchmark's process, with 300 clients that each fetch 10,000 rows per query, peaked at 60 MiB of resident memory.
