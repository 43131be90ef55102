# The floor of the lag, and the CPU time per change

Times are in milliseconds, as p50 / p99 unless stated, on PostgreSQL 18.6 at 40,000 bookings/s with a rebill of 1.5M to 2.5M rows. Temporary code recorded the time of each
stage for each marker. The host often took cores away, so variants ran **as different replicas of one run**, which share the primary and the noise. CPU figures are
`perf` samples over 6 s of a rebill, in cores. Each comparison is one run unless stated.

## Problem
Lag was 26 / 51, and the goal is half of a standby's p99 of about 48. This is where the time went before, and where it goes now (different runs, both without steal):

| Stage | Before | After |
|---|---|---|
| The primary's commit | 1.6 / 16.7 | 1.6 / 16.7 |
| Walsender | 0.3 / 1.2 | 0.2 / 0.6 |
| Decoding | 0.8 / 2.0 | 0.8 / 1.9 |
| Waiting for the frame to be sealed | 0.0 / 3.0 (p90 2.3) | 0.0 / 1.0 (p90 0.1) |
| Compression, socket, decompression (sum of the medians) | 1.2 | 1.1 |
| Waiting for the leader | 6.2 / 11.7 | 0.1 / 6.5 |
| Merging, writing and committing (sum of the medians) | 5.5 | 3.5 |
| Exporting the snapshot | 0.5 / 0.9 | 0.4 / 0.7 |
| **From the primary's acknowledgement to the snapshot** | **15.2 / 26.7** | **6.7 / 15.6** |
| Measured lag, with the probe | 20.9 / 40.7 | 12.0 / 34.5 |

**The floor.** The probe adds about 4 ms. About three times a second during a rebill the primary flushes nothing for 15 ms. That is the rate at which it needs
WAL segments, so their zero-filling is the likely cause; this was not confirmed. Those stalls are the p99, and a replica that took no time at all would measure about 21.
Each stall releases a burst of 1.5 MB of WAL instead of 0.55 MB. The slowest 2.5% of the markers spend 14.4 on the primary, 4.7 in the relay and on the way, and 9.0 in the replica,
mostly writing 2,000 to 3,600 changes at 4 to 7 µs each. A p99 of 24 would leave 3 ms for all of that. **The goal is not reachable with SQL statements as the way into the store.**

## What each change gains
| Change | Gain |
|---|---|
| Pace batches at a mean of 5 ms, with bursts of three, instead of a fixed 10 ms | The wait for the leader: 6.2 to 0.2 on one lane. |
| Seal a frame when the walsender's message ends at its flush position | The relay thought a burst complete whenever it outran the walsender, and then held the rest for 2 ms: p90 2.3 to 0.0. |
| Publish a chunk after the open batch of commits | Waiting for compression: p90 2.5 to 1.2, p99 4.0 to 2.1 (different runs). |
| Early inserts, on a lane per table | Lag 16.1 / 44.0 on one lane, 13.4 / 37.1 with them. The lanes use 0.79 cores instead of 0.61. |
| Under CPU pressure, a 40 ms interval and fewer lanes | Lanes 0.83 to 0.59 cores, Go 0.49 to 0.39, other backends 0.08 to 0.04. Lag is then 44 / 76. One lane at 50 ms cost 0.61, so lanes by table cost nothing there. |
| Streams partition integers in blocks of 4,096 instead of 512 | Workers 0.67 to 0.52 cores. Blocks of 16,384 saved 7% more, but would leave a commit's last rows to one worker. |
| One index scan and a hash join for adjacent keys | 5.35 to 4.33 µs a row (median of 80 alternating statements of 4,096 rows). Workers: 0.55 to 0.46 cores. |
| A third of the savepoints until a worker has had to retry | `XidInMVCCSnapshot` in readers: 105 samples against 65 to 82. The effect grows with the rebill. |
| `COPY` in pieces of 250 rows | Insert lanes 0.44 to 0.42 cores. Pieces of 110 gained nothing further. |
| A backlog is partitioned by table first; no allocation per commit; other partitions read only a row's key | 1.5M bookings drain in 4.8 s instead of 5.6, with 7.4 s of CPU time in Go instead of 12.8. |
| Each partition prepares when it finishes, and the last one decides | From the last row to the commit: about 25 ms to 3, of a batch's 150. The whole drain: 4.24 s against 3.33 and 4.19, within the noise. |

Not timed by themselves: the address cache without atomic stores (they were 4% of the Go process), the hash table for dependencies, spilling after the batch, and not copying chunks.

## Early inserts
Slices hardly scale. A burst of 400 bookings took 7.6 ms on one lane, 5.2 on 3.3 and 6.4 on 6.5, for 0.65, 1.05 and 1.38 cores (with 1.2 cores stolen): all slices append to the same
heap and index pages. A lane per table has no such contention, but its commit is not a prefix of the log.

| Option | Assessment |
|---|---|
| Two-phase commit | Two flushes; [disk stalls become lag](batch-lanes.md). |
| Store the other lanes' changes in the first commit, and redo them | Covers updates too, but writes most changes twice. |
| Find a lost batch's rows by `xmin` | Needs a scan, and a frozen row can have the same `xmin`. |
| **Commit inserts first with their keys, and delete them in recovery** | An insert is the one change whose inverse needs only the key. Recovery needs no relay. |

Updates and deletes stay in slices, so a workload without inserts gains nothing from this. Inserts into a keyless table, or beside deletes from the same table, stay there too, and count less
towards the number of slices than they did.

## Results
Old and new ran side by side with a standby, each behind its own relay, with a 2.5M-row rebill. Lag is p50 / p99 / max.

| Stolen cores | Commit on the primary, p99 | Old | New | Standby with feedback | Store cores, old and new | Go cores |
|---|---|---|---|---|---|---|
| 1.7 | 25 | 28 / 69 / 163 | 19 / 56 / 82 | 16 / 76 / 123 | 1.67, 1.58 | 0.58, 0.57 |
| 1.3 | 25 | 26 / 61 / 102 | 17 / 52 / 89 | 15 / 89 / 129 | 1.69, 1.58 | 0.62, 0.61 |
| 0.3 | 20 | 23 / 47 / 71 | 15 / 38 / 61 | 13 / 57 / 90 | 1.65, 1.50 | 0.57, 0.56 |

The p99 is 0.59 to 0.73 of the standby's, not half. With idle processors the Go process is no cheaper than before: it runs more batches on more lanes.

| Scenario | Old | New |
|---|---|---|
| `bookings --duration 15s`, p99 | 51 | 46, 107 to 126, 86 to 89; 53 over 12 s |
| `drain --backlog 2000000 --rows 3000000`, bookings/s | 303,000 and 277,000 earlier | 393,000, with 4.4 µs each in Go |
| The same, rebill rows/s | 583,000 and 601,000 earlier | 730,000, with the larger number of workers that a replayed stream now gets |

**`bookings` still exceeds 100 ms in some runs.** The bad runs are those in which the primary fell behind in the warm-up and then caught up at 116,000 to 126,000 a second. A lane inserts about
230,000 rows a second, and a batch also has serial phases, so batches then grow several times. The one old run had no such catch-up.

## Wrong guesses, and what gained nothing
- **More lanes.** Two slices of updates instead of one gained 0.3 at the median and nothing at p99, for 0.09 cores in the store. At 100,000 bookings/s, 3.6 slices were slower than 2.2 (27.3 against 23.0; the latter also split its inserts sooner).
- **The relay's fsync.** It never waited for it.
- **Smaller frames**, to overlap the stages of a large burst: p99 48.5, 48.2 and 49.8 with 256, 128 and 80 KiB, while 1.8 cores were stolen.
- **The garbage collector.** A backlog brings the heap to its limit, but a limit of 4 GiB saved no CPU time.
- **Larger batches in a backlog.** A 32 MB inbox: 4.88 s against 4.82. Slices instead of partitions: 8.7 s.
- **One `ctid = ANY` scan for updates by address** avoids an `lseek` per row, but gained only 4 to 5%. Dropping `RETURNING` would gain 8%, and lose the addresses.
- **Partitions from 8,000 or 16,000 changes on** instead of 40,000: p99 86 and 78 against 92 at 132,000 bookings/s, and 53 and 56 against 53 at 100,000. That is too little to risk waiting for the disk.
- **A bug.** Sealing began to stop the appender's timer unconditionally, so the timer's first callback could read the field before it was assigned. That crashed a relay in a fault test. I had not run the race detector.

## Not built
- Overlapping one batch's merge, commit and export with the next one's rows: at most 1 ms.
- Keeping a chunk's zstd frame instead of compressing it again to spill it: 0.02 cores.
- Splitting one table's early inserts by key range. The present pieces are consecutive in the log, and so share index pages.
- `pg_snapshots` on a tmpfs. An export creates a file, and ext4 without a journal searches past recently deleted inodes for it: in some runs 0.5 ms and 0.08 cores.
- Fewer goroutine handoffs. A third of the Go process's time is in the kernel, mostly waking threads.

## Later runs at 100,000 bookings/s
No change was made for this scenario. Lag is p50 / p99 / max.

| Warm-up | Stolen cores | Lag | Where the peak was |
|---|---|---|---|
| 5 s | 0.1 to 0.8 | 25 / 124 / 190; 27 / 144 / 197; 26 / 108 / 158; 24 / 105 / 175 | The first 4 to 8 s, while the primary caught up |
| 5 s | 4.0; 8.7 | 50 / 112 / 175; 122 / 265 / 400 | Throughout. In the second the primary reached only 92,600 a second. |
| 15 s | 1.4; 2.2 | 23 / 114 / 176; 35 / 118 / 176 | Mostly in the second half |

**Wrong guess: a longer warm-up would bring the p99 under 100.** Those two runs lost cores to the host instead. Apply's sampled waits are spinlock delays and file extension.
