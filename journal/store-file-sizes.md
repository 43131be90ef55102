# Detecting truncated relation files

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
