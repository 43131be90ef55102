# Detecting truncated files and zeroed pages

**Problem.** A heap file that was truncated while the replica was down was served as a smaller table: 226 of 10,001 rows.
No page is wrong, so no checksum fails. A false alarm costs a seed, so ordinary crashes must cause none.

A bound on each file's size is easy to record. The hard parts are that `VACUUM` shrinks files at any moment, and that a
power loss discards growth.

| Option | Why not |
|---|---|
| Compare after recovery | Redo extends a short file with empty pages up to the block that it restores, which hides the damage. So files are measured before the start, and the result is stored in case of another crash. |
| `vacuum_truncate = off` everywhere | It is a table option that replayed DDL can reset, catalogs lack it, and tables would never shrink. |
| Accept any size of at least `relpages` | It is stale in both directions: 0 for a table that was never analyzed, and too high between a truncation and the end of its `VACUUM`. Kept only for when the WAL has been recycled; that `VACUUM` has then preceded a whole checkpoint. |
| Sync files that grew, every few seconds | A file that shrinks and grows back to its size is missed, and syncing every written file competes with apply. |
| Record only at a clean stop | A killed replica's store shuts down by itself, with no replica left to record. |
| **Chosen:** bounds tied to checkpoints, and the WAL as evidence | Growth after a checkpoint is restored by redo, so files need a sync only right after one, or when they are new (`wal_level = minimal` does not log their contents). `pg_waldump` lists truncations, and runs only if a file is short. The recovered catalog explains drops and rewrites. |

`TestSizeGuard` runs nine harmless and six damaging histories, each with a crash and with a shutdown. Its power loss is
simulated by removing unsynced growth. Not covered: truncation while the store runs, and pages that were zeroed in place.

A one-off run looked for false alarms: 58 kills and stops of a replica or its store (PostgreSQL 14, 15 and 18), under
inserts, deletes, `VACUUM`, `TRUNCATE` and `DROP TABLE` with `max_wal_size = 48MB`. None caused a seed. No real power loss was tested.

## Second design: no sync of busy files, and checks while the store runs

The first design synced every written file after each checkpoint, which was suspected of causing lag peaks. It was also blind while the store ran. The journal of
fault testing says that the store keeps WAL for the guard, but `wal_keep_size` was not among the settings; it is now.

**Durable sizes.** A size that was measured before a checkpoint's redo point is durable once that checkpoint completes. The redo point is unknown until then, so each file
keeps up to 16 (size, WAL position) steps. They are stored, so a checkpoint that completes just before a crash counts too. Only a new file is synced, once.

**Truncation while running.** The same comparison runs every 2 s, and `pg_waldump` reads the last seconds of WAL only if a file is short. The scan's start advances
only while no `VACUUM` is truncating, which replaces the guess that a logged truncation is executed within one period.

| Option for zeroed pages | Result |
|---|---|
| Any zero page below the size is damage | Wrong: bulk extension and crashes leave zero pages, and a new page is zero on disk until its buffer is written. |
| Ask the free space map | Rejected unbuilt: it is not logged, and omits pages that a bulk insert has reserved. |
| Compare an index scan with a heap scan | Rejected unbuilt: it costs a random read per row, and the index scan marks entries of a zero page dead, which erases the evidence. |
| `vacuum_truncate = off`, with truncation only by the guard | Rejected unbuilt: exact, but the option shows in `\d+` and dumps, and setting it competes with autovacuum for a lock. |
| **Chosen:** a page that has had content on disk never becomes zero | One 24-byte read per page, and a few ranges per file. |

The exception is a truncation and regrowth between two measurements, whose WAL is long gone when the scrub arrives. Two independent signs reveal it in time: the file's last
used page is zero on disk, or the vacuum has changed `relpages` or its counter. A false alarm needs both to be absent: a vacuum that is cancelled right after it truncates, and
regrowth past the old size within 2 s that has written that page and skipped an earlier one. It would cost a seed.

**Recycled WAL.** The fallback accepted any size of at least `relpages`, which is 0 for a table that was never analyzed. It now also requires a change since the record.

**A false alarm, found by the stress test.** On tmpfs, with 16 and 17, `pg_waldump` missed a truncation within 10 s. Given no file name, it reads the segment size from the first file that
the directory lists, and exits if that is preallocated and still zero. The first design had the same call, and passed only because of the order of ext4's entries. The guard now names the segments.

**Cost.** With 275 files, one of 400 MB and cached, a period of 2 s costs this process 6.7 ms of CPU, and 17.7 ms while it reads new pages (means of 50 and 6 periods, on tmpfs).
Uncached pages are read at up to 4 MiB/s, or 36 MiB/s with new ones. The effect on lag was not measured by itself.

`TestFileGuard` runs 13 harmless and 10 damaging histories with a crash, with a shutdown and on a running server. `TestFileGuardAcceptsConcurrentMaintenance` runs `COPY`, `VACUUM`,
`TRUNCATE`, `VACUUM FULL`, `REINDEX CONCURRENTLY`, checkpoints and crashes beside the guard; `-guard-stress` sets its duration.

## Resulting rules and constants

| Damage | Detected | Not detected |
|---|---|---|
| A page that fails its checksum | When it is read; that read fails. | |
| A file truncated or removed while the store is down | Before the first read. | Growth of the last 2 s before the stop. After a crash, growth just before the last checkpoint began: 2 s of it, or up to an eighth of the growth since the checkpoint before. |
| A file truncated or removed while the store runs | Within 2 s. If the store writes the file's last page first, the gap counts as zeroed pages. | Growth of the last 2 s. |
| A lost file of `pg_twophase`, or a removed, truncated or altered one of `pg_xact` | Before the first read. For `pg_xact` also within 2 s while the store runs. | Altered statuses of transactions since the last checkpoint, if the file keeps its size. Damage to `pg_multixact`. |
| A zeroed page of a table or B-tree index | Within one scrub pass: 2 s plus 256 s per GiB, and at most 12 h if a tenth of the disk's time suffices for that while the replica is fresh. A pass continues after a restart. | A page that is zeroed before the scrub first reads it (after the seed or the checkpoint that wrote it; at up to 32 MiB/s, or the whole store in 3 h), or that the store reuses or truncates before the scrub returns. |

- **`sizes.json`.** The sizes and used pages of the store's relation files, written atomically within about 2 s of a change, and 2 s later for each 4 MiB of its own size.

PostgreSQL takes a damaged WAL record for the end of its WAL. If the store recovers to a position below the durable mark,
it has lost commits and the replica seeds again. The mark is not synced, because an older one is still true, and a torn one is ignored.

PostgreSQL also takes a truncated file or a zeroed page for a table with fewer rows. `sizes.json` holds what the replica expects of each file:

| Field | Meaning | Checked |
|---|---|---|
| `pages` | The latest size. | Every 2 s, and before the store starts after a shutdown checkpoint. |
| `durable_pages` | The size that survives a power loss. | Before the store starts after a crash. |
| `growth` | Up to 16 larger sizes, each with the store's WAL position. One becomes durable when a checkpoint with a later redo point completes. | Before the store starts after a crash. |
| `used_pages` | The ranges of table and B-tree pages that have had content on disk. | Continuously, from the position in the optional field `scrub`. |
| `catalog_pages`, `vacuum_count` | `pg_class.relpages` and the number of vacuums. | |

The optional field `commit_log` has, for each file of `pg_xact`, the length and CRC-32 of the statuses that were final at a checkpoint. Each file must also reach the last
checkpoint's next transaction ID. Both are checked before the first read and every 2 s.

A missing page makes the replica seed again, unless the relation no longer exists or the store's WAL since `wal_start` records a truncation. The store keeps
512 MB of WAL for this. If that WAL is gone, a vacuum or analysis since the record must have left `relpages` at or below the missing page.
The check needs `pg_controldata` and `pg_waldump`. Guarantees has the detection delays.
