# Several writers for one table

## Problem

A seed read a table on eight connections and wrote it on one, because `COPY FREEZE` without WAL needs the one transaction that has truncated the table. That backend took 1.25M rows a second, whatever
the machine: 20 of the 46 s for 8.3 GB. A checkpoint then flushed the pages for 9 s more, and `pg_basebackup` needed 13 to 21 s in all.

## Options

Only the last was built. The others were rejected by reading PostgreSQL's source.

| Option | Verdict |
|---|---|
| Ordinary `COPY` on several connections, into a table that is marked unlogged | Freezing writes every page again, and the vacuum fills the free space map, so later rows land in pages that a record has confirmed. |
| Several tables, each truncated by its own session, that share one file | The lock for extending a file is on the table's OID, so two sessions would take the same page. |
| One table for each writer, after a sparse prefix, whose finished segments are renamed | No page is copied, but only whole gibibytes can move. Eight writers end with eight half-empty segments. |
| Heap pages that Go builds from the binary rows | The fastest, but it needs the stored format of every type, compression and TOAST. `jsonb` alone would exclude many large tables. |
| **A temporary table for each writer, whose pages Go appends to the real files** | PostgreSQL still forms every row. Go changes four things: the block number in `t_ctid`, the frozen bits, the table in TOAST pointers, and the checksum. |

It replaces the earlier trick of pointing `pg_class` at old files and rolling back, the empty page after each piece, and the checkpoint for each record. `internal/seed/heap/doc.go` has the invariants.

- **No command writes a temporary table's buffers.** The session has 128 of them, and scans 896 empty pages after each range. That depends on the clock sweep, so each batch counts its rows and TOAST chunks in the files.
  A mismatch restarts the table with ordinary statements.
- **`ON COMMIT DELETE ROWS`** empties the table without a catalog change. A new table for each range would leave 300,000 dead sets of catalog rows at 5 TB, while autovacuum is off.
- **The staged pages never reach the disk,** because they are truncated within a fraction of a second. Go keeps their files open: ext4 flushes a truncated file at its next close.
- **Each range waits for its own writeback,** so the flush overlaps the copy and a record's `fsync` is short on any disk. The pages stay cached for the index builds, which direct writes would prevent.
- **The visibility map is written by Go.** With checksums, a vacuum that sets a bit logs an image of the heap page.
- **The TOAST index is built after the last range.** That reads the TOAST table once more, which was needed only after a crash before.

With the size threshold lowered to one byte, the tests of unusual values and types loaded 235 tables in this way and passed. 26 fell back to ordinary statements, all for the values that those tests plant.

**Found by reading, not by a test:** the old writer's lock had made a refusal wait, and had kept the indexes of a one-piece table up to date. Now a range never truncates or inserts into a table that has a
page writer, and a table with an index gets none.

## The read-back

**Wrong guess:** that the writer was the only serial step. A table with any type modifier, such as `numeric(12, 2)`, was read back in full on one connection to detect converted values: 8.3 s for 8M rows, longer than
its three index builds, and with the snapshot still open. The page writer has no modifiers, and the other paths detect a conversion for the eight built-in types. Only domains, containers and other types are still read back.

## Measurements

PostgreSQL 18, one table with 264 bytes a row and three indexes, without load. The primary, the relay and the replica shared 4 cores of a busy machine and its disk. Seconds until `/readyz`, run alternately.

| Database | Before | After | `pg_basebackup` | CPU-s before; after | Written, GB | Go's peak, MB |
|---|---|---|---|---|---|---|
| 1.3 GB | 13.7; 13.6; 10.5 | 8.6; 9.4; 7.2 | 2.5; 2.2; 2.0 | 18 to 28; 18 to 26 | 1.47 | 89 to 99 |
| 3.9 GB | 29.6 | 14.2; 17.4 | 4.7 | 67; 43 to 53 | 4.15 | 97 to 103 |
| 150 tables of 3 MB | 8.5; 9.4 | 8.6; 8.1 | | 20 to 25; 21 | 1.18 | 165 |
| 0.6 GB of compressed TOAST values | 29.6; 23.0 | 9.0; 8.8 | | 32 to 37; 25 to 27 | 1.94 before, 0.75 after | 111 to 116 |

| Change alone | Gain |
|---|---|
| The page writer, 2.4 GB | 36.1 s before; 24.9, 26.3 and 22.7 s after, with the read-back still in place |
| No read-back | Not timed alone. It was 8.3 s of one backend beside the index builds of those runs, and ended a second after them. |
| 1 GB instead of 256 MB for each sort, 3.9 GB | Index builds of 5.8 and 6.8 s against 5.8 and 8.1 s: within the noise. It is kept because a larger table then merges fewer runs. |
| More sort workers and concurrent builds | Not measurable on 4 cores |

A kill of the replica and its store at 89% of the rows resumed at 64%, which lost about 2 s of copying. 600 rows were updated meanwhile, and `verify` found the table equal.

**The goal of `pg_basebackup`'s time is missed on 4 cores, by a factor of 3 to 4.** The roofline is CPU time: a backup copies pages, and a seed sends, parses and sorts every row, for 11 to 14 CPU-s a GB.
For 3.9 GB that is 11 s on 4 cores, plus 2 s for `initdb`, the schema and the restart. The best run took 14.2 s. A little over half is the copy, on both sides, and the rest the index builds.

With enough cores, three limits remain: those 2 s; the eight connections on which a seed may read the primary; and the index builds, which cannot begin before their table's last row and end in a merge by one process.

## At 5 TB

From 1.3 to 3.9 GB, the bytes were linear, Go's memory was constant, and the time grew less than the size. These are estimates, for the same rows.

| Item | Size |
|---|---|
| CPU | 55,000 to 70,000 s, the primary's part included. The sorts add a logarithmic factor. |
| Copy of 4.1 TB of rows | 2.6 h at the 430 MB/s that 4 cores reached for both sides; 9 h on a volume of 125 MiB/s |
| Snapshots and records | 32 and 2,400 at that rate. A crash costs up to 4 s of copying, or the running index builds. |
| Index builds | The table is read once more from disk, by builds that share a scan. Their sorts write and read about the indexes' size, 0.9 TB, in temporary files, for which the check of the free space does not account. |
| Written | 5 TB, plus those files |
| Go's memory | 4.5 MB for each of the eight workers, and 100 bytes for each of 250,000 ranges |
| Visibility map | 125 MB, written once |

## A table copy on a running replica

It writes through the WAL, because a clone and the base image of a store in memory learn of pages only from there. Its rows then got hint bits from the first index build and were frozen at the end. Each of those
steps followed a checkpoint, and wrote every page and its image again. A vacuum now follows the ranges by a fraction of a second, while their pages are dirty anyway. It waits until no snapshot is older than the previous
vacuum, so a long reader causes no repeated scans, and only the earlier cost.

| `resync` of 1.34 GB with three indexes | Seconds | Written, GB | Of which WAL |
|---|---|---|---|
| Before | 12.0; 11.4 | 5.3; 6.1 | 2.06; 2.06 |
| After | 9.3; 10.0 | 3.3; 3.7 | 1.49; 1.52 |

**Not built:** a shadow table, which would also postpone the key's index and those that are not plain B-trees. A table of 0.5 GB with a random UUID key wrote 0.87 GB of WAL before this change, and that ratio grows once the key's
index exceeds the cache. The repair after each snapshot needs that index, and a shadow table would have to follow the schema changes that a copy now survives. Clearing `indisready` instead is unsafe:
the `TRUNCATE` with which apply ends a copy does not set it again for a unique index.
