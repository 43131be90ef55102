# Twelve replicas on one machine

The runs in this section had 8 of the 32 cores taken by tests, one run each, 40,000 bookings/s.

| Step | Rebill | p99 | Max | What limited it |
|---|---|---|---|---|
| After [the row-cost changes](../store/store-row-cost.md) | 3M rows, first rebill | 71 s | 77 s | The disk: 600 to 780 MB/s written, 20 to 35% I/O wait |
| `wal_compression=lz4`, `wal_writer_flush_after=8MB` | 2M rows, heap-only | 7.6 s | 9.3 s | Backends waited in `ClientRead`, for the Go process |
| Neither setting; a session per node; timer slack | 2M rows, heap-only | 1.0 s | 1.5 s | CPU |

**The scheduler.** `ClientRead` in the middle of a `COPY` meant that a replica process, which needs 0.4 cores, was not getting them.
Linux groups processes by session (`sched_autogroup_enabled`), and each PostgreSQL backend calls `setsid`. The twelve replicas, the relay and the load
generator were one session, with the weight of one backend among 150 runnable ones. Each node now starts its own session, as under systemd.

**Timer slack.** The Go runtime's monitor thread took 14% of a replica's samples, in 20 µs sleeps. With 500 µs of slack the
process went from 0.41 to 0.39 cores, which is within the noise of these runs, and the change was not timed by itself.

**The monitor's query.** `hash_seq_search` had 2.6% of the store's samples. `pg_locks` scans the whole lock table, which is sized for 700
connections, while it holds every partition's lock. The monitor now reads the backends' wait events. This was not timed by itself.

The two WAL settings were dropped without a run of their own: heap-only updates of freshly written pages produce few full-page images (2,992 in 3 million records).

## On an idle machine

| Rebill | Settings | p50 / p99 / max | Rebill took | Peak disk use |
|---|---|---|---|---|
| 5M rows, first rebill | default | 1.5 / 34 / 39 s | 116 s | 72 GB: the disk filled, and the replicas recovered |
| 5M rows, heap-only | default | 0.9 / 8.5 / 16 s | 99 s | 71 GB |
| 5M rows, heap-only | stores' `max_wal_size=640MB`, primary's 4 GB | 0.9 / 10 / 16 s | 95 s | 76 GB |
| 2M rows, heap-only | default | 0.11 / 0.62 / 1.2 s | 30 s | 35 GB |

**The goal is missed at 5M rows.** The machine is saturated (70 to 125 runnable processes, 20 to 25% system time). That slows the primary's rebill from 65,000 to
50,000 rows/s, which makes the run longer, the bookings more, and the version chains of the customers longer. The kernel spent 8 to 12% of a store's samples
on first use of memory.

**Wrong guess:** that a smaller `max_wal_size` would bound the disk use. It is a soft limit, and the run with the smaller one used more. The
stores' tables account for about 3 GB each, so the rest is presumably WAL that slow checkpoints had not removed; I did not measure it during the run.

## After [slices](../apply/batch-lanes.md), lz4 and room for the first rebill

5M rows, first rebill, one run each. The first two lost 5 and 3 cores to the host.

| Settings | Lag, p50 / p99 / max | Commit on the primary | Bookings/s | Written, MB/s | Peak disk use |
|---|---|---|---|---|---|
| Partitions from 40,000 changes on, whatever the disk | 0.5 / 3.8 / 6.6 s | 0.11 / 1.4 / 2.7 s | 29,100 | 210 to 1,075 | 74 GB |
| Early writeback, `checkpoint_timeout=30s`, `max_wal_size=3GB` | 0.7 / 8.8 / 20 s | 0.18 / 3.5 / 5.1 s | 31,700 | 490 | 68 GB |
| Early writeback | 0.6 / 7.3 / 9.6 s | 0.15 / 3.7 / 4.6 s | 39,200 | 639 | 66 GB |
| Default | 0.4 / 6.5 / 16 s | 0.08 / 4.7 / 5.4 s | 36,300 | 520 | 65 GB |
| Default, final build | 0.3 / 3.4 / 9.8 s | 0.08 / 2.4 / 2.8 s | Not recorded | Not recorded | 66 GB |

A replica now needs 1.9 cores instead of 2.9, and the machine was 25 to 27 cores busy. **The limit has moved to the disk**: the primary's own commits wait up to 5 s for it, which is more than
the goal for the whole lag. With three replicas the machine writes 270 MB/s, about 55 of them for each store: 25 of WAL, and the rest data pages, among them the empty ones that extend a file.
Twelve and the primary need 760 MB/s, and more after the commit, when each store logs and writes the whole table again for its hint bits. This disk sustained about 600.

Late in the rebill a store held 2.3 GB of data and 1.6 GB of WAL, and the primary 7 GB. Checkpointing less often would halve the writes, but needs about 3.3 GB of WAL for each store, and so
breaks both the 60 GB and the recovery time. Without data checksums the hint bits would not be logged, but a damaged page would be served. Neither was tried.

The profile of the stores is flat: buffer lookups 5%, `XidInMVCCSnapshot` 4% (the workers' savepoints), page faults of parallel query workers 6%, first use of page cache 4%.

## The disk, measured

Twelve writers with direct I/O, beside a probe that flushes one page, on the steadier of two machines (B):

| Offered | Achieved, MB/s | Slowest flush in each 5 s |
|---|---|---|
| 400 MB/s of new blocks | 400 | 2 to 3 ms |
| 800 MB/s of new blocks, the first 30 s | 465 to 607 | 60 to 374 ms |
| 2,000 MB/s over the same 12 GB | 2,000 | 3 to 10 ms |

The host seems to cache the writes, and to throttle them to about 500 MB/s once enough distinct blocks are dirty. The load writes 490 to 680 MB/s on average, of which about 290 are the stores' WAL.
In every run on that machine's disk, flushes reached 380 ms or more and the primary's commits over 2 s.

One run each, with 5M rows. Lag is p50 / p99 / max in milliseconds. The first run on a fresh machine (*) also pays for the first use of its memory. **The runs vary too much to rank most of these variants.**

| Machine | Variant | Lag | Commit on the primary, p99 | Peak disk, GB |
|---|---|---|---|---|
| A | As before: stores at 1536MB and 0.9 | 287 / 1,753 / 2,420 | 1,209 | 64 |
| B* | The primary with `wal_init_zero=off` and lz4, as in all rows below | 450 / 4,825 / 9,281 | 3,231 | 69 |
| B | Stores at 1024MB and 0.3 | 262 / 6,188 / 13,705 | 3,312 | 61 |
| B | One slice, a 30 ms interval | 192 / 14,849 / 27,079 | 5,370 | 62 |
| B | Huge pages (the machine used 24.4 cores instead of 26.4 to 26.7) | 725 / 7,861 / 16,023 | 3,723 | 65 |
| B* | [New batching](../apply/lag-floor.md) and 256 MB segments on the primary, as in all rows below; stores with 64 MB segments, at 1024MB and 0.3 | 254 / 3,766 / 9,111 | 1,830 | 77 |
| B | The same at 640MB | 167 / 6,587 / 13,852 | 2,090 | 60 |
| B | At 1024MB, without autovacuum, `wal_writer_flush_after=8MB` | 128 / 2,229 / 4,565 | 1,455 | 61 |
| B* | 16 MB segments, 768MB and 0.25, pauses for the checkpointer; **on a tmpfs** | 86 / 354 / 749 | 56 | 54 |
| B | The same on the disk | 140 / 5,327 / 12,108 | 1,682 | 66 |
| A | The same | 192 / 1,638 / 4,455 | 607 | 64 |
| B | The same at 1536MB and 0.9 | 158 / 27,154 / 37,474 | 2,337 | 71 |
| B* | 64 MB segments; immediate checkpoints at random phases, postponed on a slow disk | 251 / 6,641 / 13,448 | 2,045 | 66 |
| B | The same | 140 / 3,031 / 6,995 | 2,235 | 57 |
| A | The same | 229 / 2,014 / 4,220 | 1,063 | 70 |
| B* | **Chosen:** 64 MB segments, 704MB and 0.3 | 536 / 12,715 / 20,715 | 2,211 | 75 |
| A | The same | 125 / 3,282 / 5,905 | 1,443 | 53 |

The goal is missed on both disks and the maximum is under 1 s on a tmpfs, so the disk is the limit. The best run on a disk was the first, so the earlier checkpoints may have made this scenario worse. They stay, because
[P3 needs them](../store/store-checkpoints.md#third-attempt-a-bound-for-the-redo). With large segments, the p99 of the primary's commits on B fell from 3.2 to 5.4 s to 1.5 to 2.3 s; the batching changed at the same time.

**Unexplained.** The first run with immediate checkpoints verified only 6 replicas, and its messages were lost. The filter that dropped them would have kept a differing checksum. All other runs had equal checksums.

- **Wrong guess: the primary's zero-filling of WAL segments causes its stalls.** Without it they remained at 3 s and more.
- **Wrong guess: pausing the batches lets a starved checkpoint finish.** The checkpointer holds a page's lock while it flushes the WAL, and apply's main wait on a saturated disk is for page locks.
  With pauses of up to 1 s between batches, a checkpoint still had not finished after 50 s. They were removed. That the checkpointer holds those locks was not confirmed.
- **Kept, not timed by itself:** a batch is not partitioned while the store's flushes are slow. The duration of past two-phase commits had missed the first slow one.

**A later explanation.** Stores with 64 MB segments [seeded again whenever vacuum truncated a table](../testing/soak-tests.md), and the benchmark did not report that as a failure. A seeding replica is not verified,
so this is the likely cause of the unexplained run, and it may have worsened the others with such segments. A seed now fails a benchmark.

## I/O priorities
The primary's flush waits behind the stores' writes, and the disk's scheduler (`mq-deadline`) honours priorities. One run each on a machine like B, still with the defect above:

| Variant | Lag | Commit on the primary, p99 | Peak disk, GB |
|---|---|---|---|
| Default | 396 / 7,193 / 13,522 | 3,022 | 74 |
| Checkpointers in the idle class | 382 / 10,363 / 18,292; the disk filled | 2,065 | 81 |
| That, with the primary in the real-time class and `wal_buffers=768MB` | 196 / 14,452 / 24,348 | 2,653 | 64 |
| Checkpointers idle, `wal_buffers=768MB`, `wal_compression=zstd` | No result: the host stalled the disk for 234 s, and it then filled | | |
| Whole stores in the idle class, `wal_buffers=768MB` | 708 / 49,303 / 60,220 | 2,106 | 74 |
| Default, with the defect fixed (another machine) | 285 / 6,427 / 10,205 | 2,323 | 74 |

**Wrong guess.** The primary's commits still waited 2 to 3 s, and apply waited longer for page locks. For long periods this disk took only 300 to 400 MB/s, which is about the WAL alone.

**Wrong guess: new blocks are the slow ones**, so recycling more WAL segments would help. On A, twelve writers at 900 MB/s had a slowest flush of 203 ms on new blocks,
364 ms when overwriting those 40 GB, and 18 ms when overwriting 5 GB again and again. The number of distinct blocks matters, and a store's ring of WAL is too large to profit.

**The benchmark had a blind spot.** Its measured time ended 5 s after the rebill, and a dashboard runs every 10 s. The first scan of the new rows logs about 200,000 page images in each store.
In one run on A the measured maximum was 3.3 s, and lag reached 4.1 s after it. The measured time now includes that scan.

## With reader priority and segments
One run each on a machine like B. With the [lower priority of long queries](../gateway/reader-priority.md): 456 / 7,967 / 19,730, and 76 GB. With [segments](../apply/stream-segments.md) too, while the host took 2 cores: 444 / 20,133 / 27,653, and 79 GB.
The machine wrote 506 and 523 MB/s, apply waited mostly for WAL writes, and the primary's commits took over 2 s at p99. Both are worse than the run before, and within the range of earlier ones.
I did not establish whether either change costs anything here.
