# Dividing work by measured cost, and many medium transactions

All figures are single runs on PostgreSQL 18.6 with 3,000 small transactions a second, unless several are given. *Before* is the first version of the [new stream apply](stream-apply.md).
On the 8-core machines the primary, a standby and the replica share the processors, and the job saturates them. The 32-core machine's host took 1 to 3 cores away. Checksums were equal in each run that ended.

## Problem
- Every policy counted rows, and a row with an HNSW or trigram index takes 100 to 1,000 times as long as another. The relay also withheld up to 8,192 of them until the commit.
- Consecutive streams ran ahead of each other's commits. If they wrote the same rows, they took the locks in any order and were rolled back.

## Choices

| Question | Choice | Alternatives, not built |
|---|---|---|
| The cost of a row | Each round trip corrects the estimates of its tables. The lower of the last two counts, so that one stall of the disk does not cause a two-phase commit ([later made stricter](cost-per-batch.md)). | A flush message after each statement, to time it alone. A cost for each index method: indexes are built in the background, and a cold cache would go unnoticed. |
| A table without a measurement | A commit of 625 rows is partitioned, and a stream whose first chunk is not full gets more workers. | Interrupting a slow first step. |
| What the relay withholds | At most about 0.3 s of a transaction's work. pgoutput still withholds 1 MB in the server. | Decoding pgvector's types from the WAL. Types are recognized by name, which another extension may share. |
| Transactions with the same rows | A medium stream that no worker has begun joins a batch, which is partitioned by key and merges them. | Tracking the keys of all queued commits: one more hash of each key, and such a chain would still commit one transaction at a time. |
| A counter that each transaction updates last | A stream's last 32 changes are a chunk that does not run ahead. | The same. |

## Results

Maximum lag in seconds on 8 cores, with the standby's in parentheses:

| Job | Before | After |
|---|---|---|
| 6,000 rows into an HNSW index (pgoutput) | 7.4 | 0.38; 0.78; 1.1 |
| 4 sessions, 1 to 100 such rows each | 30.9 | 0.42; 0.42 |
| 7,000 rows into a trigram index without `fastupdate` | 10.5 | 0.08 |
| 4 sessions, 100 to 5,000 rows | 1.4 (0.57) | 0.56 (0.44) |
| 64 sessions, 100 to 5,000 rows | 1.5 (0.37); 1.2 (0.65) | 0.69 (1.1); 1.6 (1.4) |
| 4 sessions, 5,000 to 10,000 rows | 1.7 (0.72) | 0.82 (0.92); 0.22 (0.27); on 32 cores 0.16 (0.41) |
| 4 sessions, 5,000 to 50,000 rows | 0.38 (0.76) | 0.24 (0.92) |
| 4 sessions that each repeat their 20,000 rows | 0.55 (0.16) | 0.35 (0.09); 0.96 |
| 200 × 20,000 rows | 0.60 (0.68) | 0.52 (0.86); 0.33 (0.46) |
| 64 × 50,000 rows | | 0.22 (0.74) |
| 60M rows of an excluded table | 0.21 (1.8) | 0.32 |
| 16 sessions that delete and insert 31,000 rows (generated job 55) | 1.5; 1.5; 3.5 (3.6 to 8.1) | 4.9; 1.9; 0.76 (4.8 to 9.0) |
| `COPY` of 2M rows in each of 4 sessions | 9.8 (0.69) | 8.4 to 12.4 (0.3 to 1.2); on 32 cores 11.1 (4.0) |

Thousands of rows a second from a backlog, after a pause of the replica's process:

| Backlog | Cores | Before | After |
|---|---|---|---|
| 4 sessions, 5,000 to 10,000 rows | 32 | 529 | 686 |
| 4 sessions that repeat their rows | 32 | 138, with 329 rollbacks | 1,225 |
| 64 sessions, 100 to 5,000 rows | 32 | 364 | 753 |
| 200 × 20,000 rows | 32 | | 860 |
| One update of 4M rows; the same again | 32 | 836; 1,705 | 1,114; 1,900 |
| One update of 2M rows with uuid keys; with text keys | 32 | | 548; 609 |
| `bench drain`, which restarts the store | 32 | | 479 |
| One delete of 3M rows, by `key = ANY` instead of a join; this change alone | 8 | 1,122; 999 | 1,832; 1,930 |

The uuid, text and `bench drain` rows, and the `COPY` on 32 cores, are from a time when that machine's primary reached only 67,000 to 75,000 of 100,000 bookings/s.

## Failures and wrong guesses
- **Early chunks alone did not help HNSW** (5.2 s). A `vector` column selects pgoutput, whose blocks of 1 MB are smaller than a chunk and look idle. The relay now emits an idle eighth of a chunk. The rule for unmeasured tables came with it.
- **Early chunks made 64 small sessions worse** (8.6 s). Each transaction got a worker and its own commit. I had expected a backlog to turn them into batches, but the dispatcher stops after 32 sealed streams.
  Light streams now wait for a batch: 0.69 s.
- **Waiting for a processor raises the weights.** Job 55 then had 8 workers and two flushes for a commit, and 9.4 and 6.6 s. Weights are now discounted under CPU pressure. The runs above cannot rank the result.
- **Rows in batches all counted as recurring**, so a load by medium transactions got no room. A test found it.

## What stays slow
**Parallel `COPY`, and a cold store.** In a profile of that job on 8 cores, 22% of the store's time was page faults, two thirds of it the first use of memory. Each backend must also map each page of the shared buffers and of the WAL buffers.
On 32 cores about half of 16 workers wait for the WAL insertion locks in a backlog. That they are held during such faults is a guess.

| Variant | Result |
|---|---|
| 12 steps at once instead of 32 (32 cores) | The same 11.1 s, with 4.7 cores instead of 7.2 |
| 2 workers for each `COPY` instead of 8 (8 cores) | 7.7 s against 8.4 |
| `wal_buffers` of 256, 64 and 16 MB, `bench drain --rows 2000000` (8 cores) | 586,000 and 603,000; 624,000; 495,000 and 432,000 rows/s, for 8.0 and 7.8; 6.7; 6.6 and 7.2 µs of the store's CPU time a row |
| One worker for each `COPY` instead of 8, both with 16 MB of WAL buffers (8 cores) | 4.9 s against 17.2 |

None became a default: the large buffers absorb bursts of page images on a disk. The next things to try are one worker for each of several loads on a busy machine, smaller buffers for a store in memory, and huge pages.
All `COPY` figures precede the cutoff of streams that are far behind. With it, other tables lagged 1.8 s on 8 cores, and the loaded table caught up in 18.5 s.

**Small transactions**, p99 in milliseconds, one replica on 8 cores, alternating. At 60,000 bookings/s: 51 and 47 in d656498, 46 and 36 now. At 75,000: 426 in d656498, and 322, 300 and 170 now.
Sharing a table's early inserts from 600 rows instead of 2,000 gave 506, 430 and 375, and was dropped. On 32 cores only that variant's run held 100,000 a second, with 158.

**The CPU time of a replica.** The store's profile under a rebill and 20,000 bookings/s is flat: the kernel has 18%, and the largest function 5%. Reading fixed-width columns by subscript instead of `unnest`
would save an estimated 2%, and was not built. I found no way from 1.8 cores to 1.2 with SQL statements.
