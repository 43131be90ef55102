# Values of 1 to 200 MB

Single runs on PostgreSQL 18.6 with 3,000 small transactions a second. The values are hexadecimal digits, which pglz and lz4 cannot compress. Checksums were equal in each run.

## Problem
Four values of 200 MB in one transaction delayed every table by 21 to 50 s in d656498, which used 2.4 GB. 200 values of 1 to 20 MB from four sessions took 91 s.

**Wrong guess: the copies and the garbage collector.** They explain the memory. The time was pglz, which tries such a value at 25 MB/s before it gives up.
The primary does that before it logs the value, so no streaming can overlap it with the store's attempt.

## Changes
They were made together, and not timed by themselves.

| Where | Change |
|---|---|
| Store | A statement with a row of 512 KiB or more uses lz4, unless a long value is in a B-tree or similar index, whose entry [may fit only with pglz](../definitions/oversized-index-entries.md). Values go to the socket from the chunk's memory. |
| WAL decoder | TOAST chunks collect in blocks, and are copied once, in parallel. No resume point is taken meanwhile. |
| Relay | A row of 2 MiB is a chunk of its own, which is not copied. It is compressed and decompressed in parallel pieces, which are also one valid zstd stream, so the format's version stays. |
| Queue | A goroutine spills, large chunks without compression. Readers share a spilled chunk through a weak pointer. |
| Workers | No step begins while others read 256 MiB. |
| Collector | Its limit stays 128 MiB above the live heap. |

## Results

| Job | Cores | Maximum lag before, s | After | Standby | Relay's peak, MiB | Replica's |
|---|---|---|---|---|---|---|
| 1 to 20 MB | 8 | 91.5 | 1.7; 1.6 | 0.4 to 0.6 | 454, then 422 | 443, then 412 |
| 200 MB | 8 | 42.6 | 4.8; 4.7; 5.8; 3.9; 5.3 | 0.7 to 0.9 | 1,036, then 644 to 740 | 1,407, then 476 to 492 |
| 200 MB, pgoutput | 8 | | 7.4 | 0.7 | 742 | 505 |
| 200 MB | 32 | | 2.9 | 0.2 | At most 543 | At most 543 |

**The goal of 2 s is missed at 200 MB.** On the 8-core machines the first use of a megabyte of memory takes about 3.7 ms. One value took 1.3 s in the relay, 0.5 s in the replica's process,
and 3.5 s in the store: about 1.9 for PostgreSQL's own copies, 0.3 for lz4, and 1.3 for writing the TOAST rows. The store's memory for those copies was not measured.
The parallel copy in the relay came with the third run, and shows no gain in the lag. The relay used 0.39 cores instead of 0.55.

## Not built
- **No compression at all.** `SET STORAGE` locks the table, and SQL cannot pass a value that is compressed already.
- **Sending a value's TOAST chunks before its row.** It could hide the relay's and the network's time, but not the store's, and needs a new record.
- A column with an explicit `COMPRESSION pglz` still takes as long as on the primary.

## Huge pages

Each value delays other commits by about 0.7 s on its way through the relay and the replica, and the last one also by its time in the store. Much of both is page faults.
Maximum lag in seconds, on four shared CPUs whose kernel gives transparent huge pages on request, in alternating runs:

| Variant | The primary tries lz4 | It tries pglz |
|---|---|---|
| Before | 2.7; 3.7; 2.0; 3.2 | 2.0 |
| **Chosen:** both nodes request them for buffers of 16 MiB or more | 1.8; 3.8; 1.8; 1.9 | 1.7 |
| Also `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` for the store | 1.5; 1.6; 1.3 | |

The tunable also makes the heap of every backend grow in steps of 2 MB. Its cost for thousands of readers was not measured, so the store does not get it.
Interrupting the last value's worker and leaving its table to a catch-up was not built: the 0.7 s would remain, and that table would be unreadable for longer than all now wait.
