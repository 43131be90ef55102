# Seeds and table copies that resume

## Problem

A seed was all or nothing. One that was killed at 87% of a 1.9 GB table started again at zero, and so did one whose source or relay had failed. Its one snapshot would last 55 minutes at 1 TB, and holds back the primary's vacuum meanwhile.
Both have one cause: after a crash the snapshot is gone, so rows have to come from several. `internal/seed/doc.go` has the invariants of the result.

## Ranges of one table from different snapshots

Only the chosen option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Ranges of keys, each with its position, and a filter on the log | It would survive a change of source. But a key that does not follow the physical order, such as a UUID, costs a random read for each row, and the filter would need PostgreSQL's collations in Go. |
| Ranges of blocks, and an idempotent replay of the log | Wrong. A row that moves from an uncopied block to a copied one is in neither snapshot's ranges, and the log lacks its unchanged TOAST values. |
| Ranges of blocks, without the rows whose `xmin` the first snapshot does not see | SQL cannot tell a subtransaction's parent, nor a frozen row whose raw `xmin` has wrapped into the window. |
| Ranges of blocks; delete each key that the log has between two snapshots, and read it again from the source | Chosen. Only keys are taken from the log, so a surplus is harmless: aborted and open transactions need no treatment. |

The price: a keyless table that is written cannot be repaired, and blocks mean nothing on another server. A peer that has restarted may have applied commits again, into other blocks, so its start time is part of a table's version.

**Wrong guess:** that one repair after a seed's last range suffices, because the table has no index and each deletion reads all of it. At 40,000 changes a second for four hours, that repair would look up 576M keys in one snapshot.
Each snapshot now repairs into indexed side tables, and one merge without a snapshot follows. At 2,000 updates a second, 13,447 keys took 0.4 s.

## Tables from different snapshots

| Option | Verdict |
|---|---|
| Definitions first, then every table by the live table copy | It writes WAL and maintains indexes, and the replica would count as ready without its largest tables. |
| Repair every table to the last snapshot | The definitions would still be the first snapshot's, and keyless tables could not follow. |
| A catch-up for each position | Each reads the log again, on a second engine, after the replica has begun to serve. |
| The main engine starts at the first position, ignores a later table, and makes it ready at its position | Chosen. The engine's generations already say whether DDL has affected an ignored table, so the seed compares no definitions. |

A comparison of enum labels at the join was built and deleted: the generation covers it. But a renamed label gave every table in `copying` a new generation, so that was narrowed for these tables.

**A livelock** in the first version, which ran the whole loader again for each snapshot: a table that failed on every snapshot used up each one's time. It also made each snapshot wait for the previous one's index builds.
One loader now spans the snapshots, and passes on only the paused tables.

## Durability without WAL

`COPY FREEZE` without WAL needs the transaction that has truncated the table, so a table was one transaction.

| Option | Verdict |
|---|---|
| Ordinary `COPY` after the first commit | That is the design that [wrote 3.6 times the bytes](seeding.md#writing-each-page-once). |
| Keep the transaction, and recover its file after a crash | An abort truncates the file, hard links included. |
| A staging table for each piece, concatenated later | Checksums and `ctid`s contain block numbers, and TOAST pointers the table. |
| `TRUNCATE`, point `pg_class` at the old files, `COPY FREEZE`, `ROLLBACK` | Chosen. Frozen rows are visible although their transaction has aborted. A checkpoint in the background makes them durable, and a resumed seed cuts the files to the recorded lengths. |

An empty page after each piece keeps the next one from rewriting a recorded page without WAL. The crash tests passed without it, because a killed store loses that buffer, so a test of the pages checks it.
The TOAST index cannot be cut, and is rebuilt after a crash. This design had one writer for each table, and [was replaced](several-writers.md).

## What a second reading found

No row was wrong in any of these runs, on both sources, from the primary and from a peer, in seeds and in table copies:

- Crashes under writes to keys with a nondeterministic collation, out-of-line keys, deferrable keys, composite keys and moved partitions, with vacuums and a large transaction that spans snapshots.
- 33 migrations between two snapshots, with and without the deferred queue. Many gave a waiting table rows that violate a definition which apply had yet to pass.
- A switchover, a lossy failover and a restore between two snapshots; a peer of the last release; a restarted peer; a move between memory and disk.

| Defect | Fix |
|---|---|
| A resumed seed kept copying a table that had been excluded since, so excluding it did not resolve a full disk. | Other patterns start the seed again. Applying them to the partial store would build every missing key index. |
| At each snapshot, a table copy read the log once for every large table that it had not begun. | A record without blocks is no reason for a repair. |
| While no relay answered, a seed held its next snapshot without a limit, because the repair waited for the log. | It reads the log once before it takes that snapshot. An outage that begins during a repair [ends the attempt](../../bugs/seeding/snapshot-during-relay-outage.md). |
| The bounds of a growing table's ranges move. Each small rest counted as a whole range: 76 MB of progress for about 10 MB of tables, at one range for each snapshot. | A rest has its share of the bytes, and is merged with the next range. |

**Wrong guesses:** that an extension's table has its script's indexes during the load, which a later piece would not update (the store drops them first), and that
dropping a resumed table's key drops a view that groups by it (the store deletes that dependency).

A store once spent 9.5 s syncing its data directory after a kill, at a load average of 145. Resumption did not cause that: the directory has 1,420 files instead of 1,403,
and the step took 0.13 to 0.74 s before and 0.15 to 0.26 s after, in alternating runs at a load average above 100.

## Measurements

PostgreSQL 18, a table with three indexes, the replica on 3 cores of a machine with a load average of 36 to 65. Seconds from the start of the process to `/readyz`, run alternately.

| Test | Before | After |
|---|---|---|
| Seed of 0.48 GB | 9.9; 11.4; 10.8 | 12.0; 11.7; 10.2 |
| Seed of 1.9 GB | 23.2; 21.4; 23.4; 25.3; 25.0; 19.9 | 22.9; 22.7; 27.9; 26.8; 25.9; 21.2 |
| The last three with the new program, but without records | | 24.7; 22.8; 22.6 |
| A kill of the replica and its store at 87% of the rows: resumed at; ready after | 0%; 25.3 | 40%; 18.0 |
| The same at 2,000 updates a second, once a record follows its piece at once | | 77%; 22.9 |
| At that load; the new program with a snapshot every 2 s | 26.6 | 32.1 |
| `resync` of 0.48 GB, now with the secondary indexes built afterwards | 16.0; 13.9; 15.5 | 7.7; 6.5; 9.9 |

An uninterrupted seed took about 6% longer in the mean, which is less than the spread of either series. Each piece ends with a wait for the running ranges and a new connection, every 4 s.

**For 5 TB**, by extrapolation from 20 s of copying for 8.3 GB: 3.3 hours, 40 snapshots and 3,000 pieces. A crash costs a piece, its checkpoint, and a repair of the keys that were written since the last snapshot.
These steps still read a whole table in one transaction: an index build, the merge, the rebuild of the TOAST index, and the check of generated values and type modifiers. In a table copy, that check holds the snapshot.

## The rules in detail

A seed records its progress every 4 s, and a table copy after each `--copy-range-bytes` (16 MiB). After a crash or restart of the replica, a relay or the source, both continue on a new snapshot, and repeat the index builds that were running.

| Event between two snapshots | Starts again |
|---|---|
| The source of a partly copied table has rewritten, truncated or altered it, or is a peer that has restarted or is gone | That table |
| A partly copied table is written, and has no key of integers, `numeric`, `boolean`, text, `bytea`, `uuid`, dates, times, network addresses or enums | That table. It keeps its snapshot beyond `--copy-snapshot-age`. |
| DDL changes a table after a seed's first snapshot | That table, as a table copy after the seed, unless the seed has it from that first snapshot |
| The relays lack the log since the first snapshot, the primary has lost a snapshot's commits, the store's files are lost, or `--include-table` or `--exclude-table` has changed | The seed |

A partly copied table from the primary waits for the primary.
