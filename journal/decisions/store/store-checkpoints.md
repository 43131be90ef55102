# The store's checkpoints: lag against recovery time

## Problem
With a 2.5M-row rebill, three replicas had a p99 of 69 to 81 ms. With 5M rows five runs gave 383 to 843 ms, and one reached 2.4 s. The plot showed
a peak of 300 to 500 ms every 13 s, the interval of the stores' checkpoints, and one of 1 to 2 s just after the rebill's commit. The primary's own commits
slowed at the same time (p99 82 to 129 ms against about 20 ms), so the shared disk was stalling.

The likely cause of the last peak is that the first scan after the commit sets hint bits on the whole table, and with data checksums each page then
goes to the WAL as an image. Checkpoints were 6 s apart then. This was not confirmed by a run without checksums, which detect damaged disks and stay on.

## First attempt
| Store settings | p50 / p99 / max (ms), 5M rows | Recovery after SIGKILL late in the rebill |
|---|---|---|
| `max_wal_size=1536MB` (default) | 33 to 40 / 383 to 843 / 1,021 to 2,374, five runs | 35.7 s |
| `max_wal_size=8GB`, `wal_compression=lz4` | 34 / 77 / 160, one run | Not measured |

The two settings were not measured apart. The default stays: recovery already takes 36 of the 60 s that P3 allows, and five times the WAL would
probably exceed them. A promise comes before speed.

**Wrong guess.** I lowered `max_wal_size` from 2 GB to 1.5 GB to fit twelve stores into 60 GB. It did not fit them ([twelve replicas](../benchmarks/twelve-replicas.md)), and it made the checkpoints more frequent.

## Second attempt: write less, and never wait for the disk
A timeline of the disk, the WAL and the wait events showed two things. After the rebill's commit a store logged 500,000 page images at 200 MB/s, which started a
checkpoint every 4 s, each of which made the images necessary again. And apply was exposed to every disk stall only because of its two-phase commits.

`max_wal_size` stayed at 1536MB. Each row below removes one change from the final set (or adds one), on an idle machine, with 3 replicas and a 5M-row rebill.

| Variant | p50 / p99 / max (ms) | Store cores | Machine's writes, MB/s |
|---|---|---|---|
| Final, three runs | 26 / 51 / 107; 25 / 49 / 84; 26 / 51 / 97 | 1.50 to 1.55 | 261 to 274 |
| Without [slices](../apply/batch-lanes.md) | 31 / 75 / 196 | 1.53 | 265 |
| Without [room for the first rebill](store-row-cost.md#room-for-the-first-mass-update) | 28 / 83 / 276 | 2.32 | 365 |
| Without `wal_compression=lz4` (with early writeback) | 27 / 60 / 571, the peak after the commit | 1.52 | 343 |
| `wal_buffers=64MB` instead of 256MB (with early writeback) | 27 / 53 / 106; on another machine 23 / 56 / 243, the peak after the commit | 1.57 | 281 |
| With early writeback, alternating with the first row | 42 / 733 / 999; 26 / 50 / 79; 26 / 52 / 101 | 1.51 to 1.87 | 264 to 299 |
| With that, `checkpoint_timeout=30s` and `max_wal_size=3GB` | 26 / 57 / 132 | 1.59 | 273 |

In the run with a p99 of 733 ms the host took a core away, and the primary's own commits had a p99 of 543 ms. The larger WAL buffers are kept on weak evidence: one peak.
The file guard [stopped syncing busy files](store-file-sizes.md) before all of these runs, and was not timed by itself.

In 6 of 15 runs the primary's commits began to stall at some moment and kept stalling, without a matching event in the stores. Most of those were a machine's first run or used more disk than
the runs before, so the likely cause is the first write to a block of the virtual disk. That was not confirmed.

**Wrong guess: early writeback.** The server extends a file with empty pages in the page cache, and those wait for a checkpoint's `fsync`, which took 0.3 to 0.8 s. Starting
their writeback every 2 s with `sync_file_range` changed no percentile, and wrote 7% more. It was removed.

**Wrong guess: checkpoints by time.** They should have kept the page images from speeding up a checkpoint. With lz4 that no longer happens with three replicas, and with twelve
[the disk is saturated](../benchmarks/twelve-replicas.md) either way. They would have doubled the worst recovery time.

## All runs after the second attempt
3 replicas, 5M rows; p50 / p99 / max in milliseconds.

| Slipstream | Commit on the primary, p99 | One physical standby with feedback, in the same run |
|---|---|---|
| 26 / 51 / 107; 25 / 49 / 84; 26 / 51 / 97 | 16 to 18 | |
| 26 / 50 / 79; 26 / 52 / 101; 26 / 50 / 76; 26 / 52 / 99; 26 / 50 / 95 † | 16 to 18 | |
| 27 / 207 / 353; 34 / 333 / 588; 42 / 733 / 999 † | 82; 217; 543 | |
| 27 / 51 / 104 † | 17 | 14 / 48 / 70 |
| 30 / 141 / 204 † | 71 | 25 / 214 / 262 |
| 24 / 134 / 240 | 80 | 15 / 231 / 339 |
| 31 / 310 / 519 †, while the host took 3 cores away | 60 | 18 / 170 / 239 |
| 284627f: 196 / 1,271 / 2,886; 190 / 706 / 958 | 34; 50 | |

† With an [early writeback](#second-attempt-write-less-and-never-wait-for-the-disk) that changed no percentile and is not in the product.

## Third attempt: a bound for the redo
A [hung backend](hung-backend.md) can block the watchdog's checkpoint, so P3's 10 s allow only about 670 MB of WAL since the last completed one. With 1536MB and a completion target of 0.9 that reached 1,440 MB.

| Policy, 3 replicas, 5M rows | p50 / p99 / max (ms) | Commit on the primary, p99 | Machine's writes, MB/s |
|---|---|---|---|
| **`max_wal_size=704MB`, target 0.3, 64 MB segments**; the second run beside a standby | 18 / 39 / 71; 16 / 34 / 83 | 17; 13 | 305; 355 |
| That, with `checkpoint_flush_after=2MB`, beside a standby (15 / 155 / 342) | 18 / 50 / 343 | 24 | 374 |
| An immediate `CHECKPOINT` every 700 MB, with `checkpoint_flush_after=0` | 17 / 80 / 193 | 48 | 259 |

Immediate checkpoints write less, but their `fsync` delays the primary's commits. The chosen policy writes about 305 MB/s where the previous one wrote about 270.
The stall after a hang was measured with 640MB and 768MB, not with this policy. A saturated disk delays checkpoints whatever the policy, so the bound does not hold for [twelve stores on one disk](../benchmarks/twelve-replicas.md#the-disk-measured).

## Fourth attempt: checkpoints by redo time
Release d656498 on a machine of its own with a 125 MiB/s disk, under 20,000 uniform updates a second of 10M rows (2 GB, a key and two random indexes):

| | Store | Physical standby |
|---|---|---|
| Disk writes | 114 MB/s, with 12,900 page images a second | 20 MB/s |
| Maximum lag if the updated column is indexed | 2.5 s; 13 s | 0.03 s; 0.51 s |
| Maximum lag around a disk that stalls for 15 s (not measured again) | 32 s; 14 s | 14 s; 14 s |

Page images filled the 704 MB, which started a checkpoint, which required new images. With `max_wal_size=8GB` it wrote 12 to 19 MB/s, but no checkpoint fell into those runs.

The replica now reads one WAL page in 61 and counts its records and images. `pg_stat_wal` would not do: a backend reports to it only between transactions.
SQL can start only an immediate checkpoint, so the replica lowers `checkpoint_timeout` or `max_wal_size` for one checkpoint and lets the server pace it.

Everything below is from single runs on PostgreSQL 18.6 and AMD EPYC virtual machines, whose speeds vary by a factor of 2.

### What redo costs
The model is 1 µs a record, 1 µs a KiB and 8 µs an image.

| WAL | Estimate | Redo |
|---|---|---|
| Bookings and rebills, 8 cores, 25 crashes | 3.3 to 17.7 s | 0.5 to 1.14 times that. Eight more took under 1 s, presumably because a checkpoint ended before the kill. |
| Uniform updates, 4 cores: 1.7 GB, 1.7M records, about 460,000 images | 7.1 s (4.3 s with the first guess) | 8.6 s |
| Indexed updates, 4 cores: 2.4 GB, 10.9M records | 17 s | **34 s** |

**Wrong guess: page images are cheap to replay.** I assumed 2 µs. Each fills a new buffer, and 42% of that redo was system time. A byte of images costs about half of a byte of records, not a tenth.
One image of each of that table's 330,000 pages takes almost 4 s, so **no schedule has both a restart within 10 s and a standby's writes** under this load.

So the limit holds wherever the disk sustains it, and a fast disk still writes much under such a load. A disk that has shown that it cannot sustain it gets checkpoints from 15 s of redo on, and a limit of 28 s.
It did not meet the 10 s before either: its checkpoints took 20 to 28 s, and recovery ended with one.

### Results
The replica has 4 cores, 16 GB and 125 MiB/s. The standby shares the primary's machine and its uncapped disk, so only its writes are comparable.

| Load and build | Writes, MiB/s | Maximum lag |
|---|---|---|
| Uniform, before, 70 s | 90 to 126 | 0.2 s |
| Uniform, by redo time with the first guess and no allowance for a slow disk | 52 to 125, in almost consecutive checkpoints | 0.24 s in samples |
| **Uniform, 15 minutes**, with a limit of 5 s and 512 MB of WAL buffers | **15.3**; the standby 21.4 | **0.56 s** (p99 0.14) |
| **Uniform, final policy**, 11 minutes, on a table whose fillfactor had become 49 | **29.7**; the standby 17.5 | **0.40 s** (p99 0.15) |
| Indexed, before, 60 s | 122 to 125 | 10.4 s |
| Indexed, with indexes that have grown to twice their size: the release's checkpoint settings, 100 s | 95 to 130 | reads refused for 20 s |
| **That with the final policy**, 3 minutes | 6 to 126, about 75 over a cycle; the standby 23 to 32 | **reads refused for over 20 s** |

**The final uniform run wrote more than the standby.** It needed two checkpoints to learn the disk's speed, and then had one every 3 minutes instead of every 5.
Its estimate grew faster, presumably because at that fillfactor nearly every update also logs a pruning record.

**The indexed load misses both goals.** A checkpoint's start makes it log all three indexes again, 1.3 GB in 15 s, and apply waits for the WAL buffers although the checkpoint pauses.
A first burst cost 1.4 s of lag with 128 MB of buffers, 1.9 s with 256 MB and none with 512 MB, but later ones exceeded 2 s with 512 MB too. Larger buffers also lengthen every restart, so they stay at 256 MB.
After the crash in the table above the replica was fresh again in **73 s**, against P3's 60. That crash was not at the peak of the estimate, which is about 26 s under this load.

Failures on the way:
- A lowered `max_wal_size` that outlived its schedule made the server queue a second checkpoint.
- Learning the disk's speed from the first checkpoint cost 9 s of lag. A backlog of WAL now counts as evidence too.
- A checkpoint that was paced at 155 MB/s filled the kernel's cache, and one flush of the WAL took 27 s. A slow disk's checkpoint is now paced by its estimated duration.
- A fast disk once counted as slow, after a crash under a rebill, and the next hang had 15 s of redo. The allowance now needs a WAL that is mostly images, and a measured rate.
- An immediate checkpoint, which only the watchdog requests, followed a slow one. With the one that it made due, it saturated the disk for 85 s. The watchdog now skips it above 1.5 GB of WAL.

## Fifth attempt: a real pause, and room for the burst
The indexed load above still made a slow disk refuse reads. These are single runs on three shared CPUs that also ran the primary, with a control group's limit on writes, which does not cover the kernel's own writeback.

**The pause was none.** Under the default settings a checkpoint has to end within 1.9 GB of WAL, and its images alone are 1.4 GB. So it kept writing beside the WAL. A pause now lifts both limits.
**Full WAL buffers stall apply for longer than the disk lacks.** One flush takes all pending WAL, and the lag rose by 2 s in 2 s meanwhile. The buffers must not fill at all.

20,000 updates a second saturated the CPUs, so the options were compared at 10,000 and 70 MiB/s, with an earlier start of the checkpoint:

| Variant | Highest lag at the checkpoint, s |
|---|---|
| 1 GB of WAL buffers | 5.5 |
| The pause | 5.9 |
| The pause, and `wal_compression=zstd` while the disk is slow | 3.4, and 6.8 at 20,000 a second, for lack of CPU time |
| **The pause and 1 GB** | **0.4** |

So the earlier verdict on larger buffers came from the missing pause. They add 0.45 s to each start and more page faults to each backend, so only a slow disk gets them. They cannot change while the store runs, so the replica measures the disk once, before its first start.
Replicas that start together on one disk slow down each other's measurements, and twelve would take three quarters of a machine with 16 GB. Measuring in turn would delay the last start by 24 s, and still give each its buffers on a slow disk. So only the holder of a lock that is named after the device measures it and gets them.

| 15,000 a second at 125 MiB/s | Highest lag at a scheduled checkpoint, s | Redo; fresh again after a kill under load at an estimate of 16.5 s |
|---|---|---|
| Before | 2.8 | 18 s; 46 s |
| Now, three runs | 0.1; 0.2; 0.2 | 13.5 s; 30 s |

The first seconds after a start, with empty buffers, had up to 2.0 s, and one checkpoint before the policy had learned the speed of the disk 1.4 s. The 10 s bound still does not hold under this load. A larger set of hot pages, or a machine with under 16 GB, can still fill the buffers.

The same runs showed that the first checkpoint after a clean restart began late by the time for which the store had been down: the server counts its timeout from its own start.

## Runs before segments were the default
3 replicas, 5M rows; p50 / p99 / max in milliseconds. § marks a run during which the host took 3 or more cores away.
The primary held its rate in each run, and no read was refused. The runs of 284627f alternated with the first four.

| Slipstream | Commit on the primary, p99 | One physical standby with feedback, in the same run |
|---|---|---|
| 21 / **312 / 539** | 237 | 20 / 446 / 674 |
| 18 / 41 / 173 | 17 | 14 / 38 / 154 |
| 18 / **673 / 1,172** | 400 | 15 / 969 / 1,329 |
| 17 / 41 / 142 | 15 | 14 / 40 / 139 |
| 16 / 54 / 208 (the plot) | 27 | 14 / 76 / 216 |
| 93 / **967 / 1,517** § | 722 | 79 / 2,008 / 2,468 |
| Tables loaded after the seed: 18 / 37 / 91; 18 / 93 / 335; 17 / 36 / 143 | 13; 57; 12 | |
| 284627f: 143 / 597 / 1,696; 171 / 562 / 939; 157 / 486 / 734 | 19; 27; 32 | |

Other scenarios at that time. † marks a still earlier build. The drain reached 315,000 bookings/s and 580,000 rows/s, and a seed of 20M rows took 33 s against a subscription's 185 s.

| Scenario | Lag | Remark |
|---|---|---|
| `--rows 2000000 --rate 10000 --replicas 1 --peers logical` † | 21 / 48 / 99 | A logical subscription in the same run: 4,790 / 14,482 / 14,735 |
| `bookings`, 100,000 a second | p99 of 67 and **211**; five runs §: **129 to 232** | In the 211 only the first 4 s were slow, while the primary caught up after its warm-up. |
| `large-transaction --rows 50000000 --rate 1000` † | 18 / 233 / 1,135 | 1 replica. The primary's commit took up to 1,082. The Go processes peaked at 409 MiB. |
| `concurrent-rebills` | 26 / 1,112 / 1,639; 233 / 1,855 / **2,244** § | The primary wrote 178,000 rebill rows/s in the first, and lost its rate in the second. |
| `long-reader` † | 26 / 125 / 264 | 1 replica, ten minutes |
| `kill-relay` § | 24 / 210 / 419 | No read refused |
| `kill-replica` § | 37 / 2,143 / 4,524 | Under 2 s again after 12.6 s. A crash of its store takes [longer](../../../docs/guarantees.md#limits). |

## The rules in detail

After a crash the store serves as soon as the WAL is replayed, on a new timeline, and writes its checkpoint in the background.

| Situation | Effect |
|---|---|
| The WAL waits for the disk | The checkpoint pauses, so that apply does not. |
| The disk wrote less than 256 MiB/s at the replica's first start | `wal_buffers` is a sixteenth of the memory, up to 1 GB, for the page images that follow a checkpoint's start. Each start takes up to 0.5 s longer. Of several replicas on one disk, only the first gets them. Delete `disk.json` to measure again. |
| The disk is too slow for the checkpoints of scattered updates: one was 10 s overdue, or the WAL has waited for 2 s at under 160 MiB/s | Checkpoints take a tenth of the time, or more to keep the estimate under 28 s, so a hang can take longer than 10 s, and recovery longer than 60 s. The disk is measured again after 30 minutes. |
