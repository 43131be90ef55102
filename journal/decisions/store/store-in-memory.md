# A store in memory, made durable by a base image and the change log

## Problem
[Twelve stores saturate one disk](../benchmarks/twelve-replicas.md), and the primary's commits then wait too. These runs of `bench full` used throwaway changes of release d656498 on idle
32-core machines. No variant survives a power loss; they show what the writes cost.

| Store | Machine's writes, MiB/s | p99, s | Maximum, s |
|---|---|---|---|
| As released, machine 1 | 490; 522; 581 | 18.8; 12.2; 13.8 | 36.0; 22.8; 18.5 |
| `full_page_writes=off` | 473 | 4.8 | 9.1 |
| That, `fsync=off` and `pg_wal` on a tmpfs | 438 | 4.1 | 5.8 |
| Unlogged tables | 155; 151 | 0.73; 0.79 | 1.4; 1.5 |
| As released, on btrfs with zstd; with lzo, machine 2 | 271; 330 | 72; 83 | 78; 90 |
| As released, machine 3 | 519; 521; 575 | 5.9; 7.5; 1.9 | 12.7; 12.9; 3.1 |
| Whole store on a tmpfs, `full_page_writes=off`, alternating with the row above | 64; 47; 46 | 0.31; 0.11; 0.14 | 0.79; 0.27; 0.25 |

The data pages alone saturate the disk. The change log has the same information in 3.5 MB/s.

## Decisions
- **A physical image.** A dump of the tables would be smaller, but needs a snapshot that DDL ends, builds every index again at a restore, and has to describe each kind of local state. An online
  backup has all of that, and a restored store is only a store with an old disk, which apply already handles. The dump was not built.
- **Blocks named by their hash**, so unchanged tables cost no writes. An image early in the load wrote 170 of 296 MB, and one late in the rebill 677 of 692.
- **The relay's frames are stored as they are**, without a second compression or decoding.
- **Apply does not wait for the log**, so a killed replica is usually ahead of it. Fetching the missing part from a relay was rejected: the relay would check only the log's position against a failover, and
  not the store's. The replica starts a new log and writes an image instead.
- **Two processes can reclaim the files**, because a sweep at the next start never runs on a machine where no replica returns.

**Wrong guess: memory has no torn pages.** A process that rewrote 8 KiB on a tmpfs in a loop left two different halves in 142 of 500 kills. Page images would repair that, but cost up to 0.2 cores for each store
(below). So a restart verifies all checksums, and a torn page causes a restore. With that, a killed replica with about 2 GB of tables was applying again 1.6 s after its start.

## The cost of an image
`bench full` with PostgreSQL 18.6; lag is p50 / p99 / max in milliseconds. Each group of rows had a new 32-core virtual machine, and * marks its first run, which also pays for the first use of its memory.
Every replica wrote at least one image in each run, no read was refused, and the checksums were equal.

| Variant | Lag | Commit on the primary, p99 | Cores; MB/s of a replica | An image took |
|---|---|---|---|---|
| * Page images on. Two goroutines of the replica compress, all replicas at about the same time. | 147 / 1,103 / 2,160 | 178 | 2.02; 10.2 | 52 to 65 s |
| Page images off | 71 / 478 / 880 | 86 | 1.84; 12.3 | 33 to 45 s |
| * One child process, staggered, one replica at a time | 119 / 532 / 1,200 | 113 | 1.94; 8.1 | 7 to 31 s |
| The same | 57 / 146 / 252 | 31 | 1.77; 10.3 | 4 to 16 s |
| * Six child processes, and buffers allocated after the seed. The host withheld 136 s of CPU time. | 117 / 643 / 1,352 | 135 | 1.92; 7.3 | 3 to 6 s |
| The same | 62 / 305 / 731 | 59 | 1.82; 9.3 | 1 to 6 s |

The limit is now the CPU: late in the rebill 3 to 8% of it is idle. A slower primary lengthens the rebill (117 to 120 s in first runs, otherwise 79 to 92 s), and so the version chains.
The first two rows also differ by the first run, so 0.2 cores is an upper bound for the page images.

- Linux shares the CPUs among sessions, so compression inside the replica took the share of apply and the gateway: lag rose fivefold for exactly as long as the images lasted.
- The server logs page images during a backup, and the image includes that WAL. So a slow image is also a large one.
- **Wrong guess: allocating the shared buffers before the load would cure the first run.** It lengthened the set-up and changed no percentile, and was removed.
- **Chosen: six processes at the low priority of long queries.** On 8 cores with 3 replicas (and so four processes), 15,000 bookings/s and two 2M-row rebills, alternating, p99 / max was
  420 / 978, 121 / 228 and 452 / 1,040 at normal priority, and 127 / 239, 169 / 447 and 132 / 235 at the low one. The good run at normal priority had one image, the others two or three.

## Faults
`bench full --kill`, at 80% of the rebill, one run each with six child processes at normal priority:

| Fault | That replica is under 2 s again after | Maximum lag of the others |
|---|---|---|
| The replica is killed | 20.3 s; it refused reads for 6.6 s, and reached 2.4 s again at the commit | 0.44 s |
| It also loses its files in memory | 24.3 s, of which 2.1 s unpacked 1.9 GB. The image was 26 s old. | 0.27 s |

- **No result for `--kill store` and `--kill relay`.** Both runs, the only ones with twelve replicas and the low priority, reached their timeouts while the host withheld 1,848 and 742 s of CPU time.
  The second had lags of up to 8.8 s and no new image after 140 s. Either the low priority starved the images, or the first run's leftover files made it choose disk; that was not established.
- **The oldest image.** With scheduled images off, the files were lost late in a rebill when the estimated replay was 91 and 103 s of CPU time; an image is due at 100. On 8 cores that the primary shared,
  recovery took 25 s (3 replicas, 15,000 bookings/s) and 42 s (1 replica, 40,000). Twelve replicas that restore at once, and a store near 16 GiB, were not measured.
- **Power loss.** Seven losses that dropped unsynced writes, under 4,000 offered `pgbench` transactions a second and repeated updates of 500,000 rows, six of them while images were written
  in a loop. With the relay and the primary down, the first snapshot came after 1.9 to 6.8 s, was at or after the last `durable_lsn`, and kept the workload's invariants.
- **`chaos --store-medium memory`** with 150 faults found no wrong read, lost position or needless seed. It reported seven exits, which were the fault injector's own kills. A later run with 131 faults had no violation.
- The end-to-end test found that replayed records of uncompressed frames pointed into the cursor's buffer. The other suites, run on this medium, found that a user's implicit cast made the backup's SQL ambiguous.
- A replay receives a large transaction and its commit at once, so apply let that table catch up alone, which needs a relay. A table that was durable then stayed unreadable. A replay now applies each commit whole.

## One replica
On 8 cores with 15,000 bookings/s and a 3M-row rebill, alternating:

| Medium | p99, ms | Maximum, ms | Cores | Writes, MB/s |
|---|---|---|---|---|
| Disk | 27; 28; 38 | 49; 80; 67 | 1.43; 1.47; 1.54 | 35; 44; 35 |
| Memory, 1.8 GiB; only the third run had a new image | 32; 45; 47 | 53; 71; 78 | 1.43; 1.48; 1.62 | 4.3; 4.1; 7.3 |

Memory gains no lag there, so `auto` is disk for a lone replica. A cluster chooses memory from three replicas on, where [a shared disk first delayed the primary](store-checkpoints.md). That number was not measured on both media.
Under this load a move of 2 GiB to disk refused reads for 3.3 s, and a loss of the files for 8.4 s.

## The rules in detail

One replica on 8 cores with `bench --replicas 1 --rate 15000 --rows 3000000`, three runs of each medium. [Performance](../../../docs/performance.md) has twelve replicas.

| | Disk | Memory |
|---|---|---|
| Lag, p99 | 27 to 38 ms | 32 to 47 ms |
| Disk writes | 35 to 44 MB/s | 4 MB/s; 7 in a run with a new image |
| Memory for the files | Only the page cache | 1.8 GiB |
| Reads refused after a loss of the files | | 8 s; 42 s at 40,000 bookings/s, just before an image is due |
| Reads refused during a move to disk | | 3.3 s |

| Event | Result |
|---|---|
| The replica or its store crashes | The files remain, and recovery is as on disk. All pages are verified first, and a torn one causes a restore. |
| Power is lost, or the files are deleted or damaged | A *restore*: the replica unpacks the image and replays its own log. It needs no other node, and answers nothing until it has reached the log's end. No image replaces the last one while a page is missing or zeroed. The fourth damage of one file causes a seed. |
| A clean stop | It writes a last image, for at most 20 s, and leaves nothing in memory. The next start is a restore. |
| A killed replica does not return | Its companion process, `slipstream reclaim-store`, deletes the files after 2 minutes. If that was killed too, the next replica that starts on the machine does. |
| The image or the log is damaged | They are written again if the files are still in memory. A missing or truncated file is noticed within 2 s. A clean stop verifies their checksums, and if that fails leaves the store on disk until the next start. Otherwise the replica seeds, and `seed_reason` names the file. |
| The disk is full or stalls | `durable_lsn` stops. Apply stops when 64 MiB of the log wait, or earlier with the state `disk_full`. |
| A restart with another `--store-medium` | The files move, without a seed. |

`durable_lsn` is what the image and the log can restore. A table copy is not in the log, so `durable_lsn` and `resync` wait for an image after one. So does a replica
after a crash, which reports the end of its previous log meanwhile. Background indexes and changed options are applied again after a restore. A table whose copy or catch-up had not ended by `durable_lsn` needs another node, as on disk.

A tmpfs counts as at least 2 GiB in these shares. A move copies the files while the store serves, waits up to 90 s for the end of a large transaction or table copy, and then restarts the store,
which ends its clients' sessions. The stores of one machine move one at a time, until the others fit. A seed that does not fit starts again on disk.

The log holds the relay's compressed frames as they arrive, and is synced every 200 ms, off the path of a commit. The image is an online backup of the store in blocks of 8 MiB,
of which only the changed ones are written. A new image replaces the old one atomically. The log before it is then deleted, except for the transactions that are still open. [Formats](../../../docs/formats.md) has the files.

An image is due when a replay would take an estimated 25 s on up to four cores. A transaction that is open at an image is replayed whole, so a very large one lengthens a restore until the image after its commit. The replicas of one machine write theirs one at a time, in child processes with a low CPU priority.

## Resulting rules and constants

- **`store/data`.** A symbolic link to `slipstream-store-DEVICE-INODE-RANDOM` on the tmpfs. The numbers are those of `store/`, so a copy of the data directory restores its own files. The replica locks that directory.

- **`memory/log-RANDOM/`.** A change log in the relay's format, with segments of 16 MiB. A store that a crash left ahead of its log starts another, which the next image names.
