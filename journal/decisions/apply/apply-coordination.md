# Coordination between the leader and the workers

[Stream apply](stream-apply.md) later replaced the queue's cursors by routing, the single worker for key changes, and rule 2. d656498 is the last release with this design.

## Problem
PostgreSQL's parallel apply has three known failures at scale (a missed wakeup, locks kept after a savepoint
rollback, a spill file that is read only at commit), and log order is not always a valid order of row access.
The design had to exclude all four and still be testable without a database.

## Options
| Question | Options | Choice and reason |
|---|---|---|
| Queue shape | One FIFO per worker, filled by the leader; one chunk list per transaction with a cursor per worker | The shared list. Every chunk has to be retained for a rewind anyway, so per-worker FIFOs would be a second copy. Each worker decodes every change and keeps its partition. |
| Batch pipeline | A committer goroutine that applies one batch while the leader merges the next; lanes that each merge their own partition | Lanes. Merging is a few percent of the store's time per row, and lanes and workers then share one code path (`rowset.Builder`). |
| Lock conflicts | `lock_timeout` on workers; the server's deadlock detector; a monitor that reads `pg_locks` | The monitor. `lock_timeout` also fires on relation-extension waits, which four workers on one table have all the time, and each false alarm costs a rewind. The detector checks once per wait and may kill the committed side. Neither was built. |
| How far a blocker rolls back | Everything; the savepoint that owns the awaited transaction id; doubling | Doubling: 1, 2, 4... savepoints, one monitor period (10 ms) each. It needs nothing from the store, and covers table locks too. |
| Savepoints | One per chunk; geometric spacing; the relay's hint | Geometric plus the hint. One per chunk overflows the 64 cached subtransaction ids after 260,000 rows. `RELEASE` does not free a cache slot. |
| Rollback record | "Back to index i"; a voided range | A range. A lost subtransaction abort is found at commit and need not be a suffix. |
| Key change that keeps a TOAST value | Hand the value from one worker to another; one worker | One worker for that transaction. A hand-over is a wait between workers, which the deadlock argument does not allow. |
| Relation records in the log | Relation messages, tracked per stream; a layout hash in each change | The hash: 4 bytes that compress away, and any part of the log can be read alone. |

## Planted defects
Each defect was put into a copy of the tree, and the tests of `internal/apply` and `internal/queue` were run.

| Defect | Failing tests | Failing seeds of 150 |
|---|---|---|
| Mutex released between the emptiness test and the wait (missed wakeup) | `TestChunkArrivesAsWorkerFindsQueueEmpty`, `TestHandoffStress` | 0 |
| A rollback record does not rewind the workers | `TestSavepointRollbackReleasesLocks`, `TestCommittedWorkWinsAfterLostRollback` | 95 |
| Workers rewind only at commit (locks kept) | the same two | not reached |
| Spilled chunks are read only at commit | `TestQueueSaturation` | 0 |
| A spill overwrites the previous entry (lost chunk) | `TestQueueSaturation`, both queue tests | 126 |
| The monitor does not make a blocker yield | `TestCommittedWorkWinsAfterLostRollback` | 147 |
| The monitor does not interrupt statements | seeded interleavings only | 119 |
| Merging two updates drops the TOAST value | seeded interleavings only | 150 |
| Chunks do not wait for earlier commits (rule 1) | `TestSavepointRollbackReleasesLocks` | 0 |
| The leader does not wait for a rollback to finish (rule 2) | **none** | 0 |

The seeded test cannot find a missed wakeup: its virtual clock advances only when every goroutine is blocked, so
nothing runs inside the window. That is why the window has a test of its own.

## Wrong guess
I expected rules 1 and 2 to be needed for correct results, and planted their removal as defects. They are not. Spin
finds no error without rule 1, and no seed fails without either: a worker that runs too early blocks the earlier commit,
the monitor rolls it back, and it applies the chunk again. "Committed work wins" alone gives safety and liveness. The two
rules stay because they make the common cases cost no rewind and no monitor period.

## Model checking
`testdata/coordination.pml` with 6 log records: 37.7 million states, no deadlock, no wrong state (67 s). The test suite uses
4 records. It fails as expected with the wait outside the mutex and without the monitor. `testdata/commit.pml`
(two units, three sessions, two crashes or power losses) fails as expected without terminating old backends, with the decision
before the prepares, and with a recovery that rolls every part back.

## Long runs
In both handoff tests, each of 64 streams gets its next chunk only when the previous one is applied, so one lost wakeup stops it.
The goal on a real server was 20,000 handoffs a second for 10 minutes. No run had a stall or a watchdog resolution.

| Test | Handoffs | Time | Per second | Conditions |
|---|---|---|---|---|
| `apply.TestHandoffStress`, model store | 100,000,000 | 585 s | 170,949 | `GOMAXPROCS=4` |
| `store.TestHandoffStress`, PostgreSQL, first run | 11,263,500 | 601 s | **18,752** | Load average about 60, with builds and tests on the same cores |
| The same binary, second run | 13,267,000 | 601 s | 22,073 | Load average 28 to 71 |
| The same binary, short run | 160,000 | 4.6 s | 34,755 | Load average 10 |

The PostgreSQL rates are provisional: 8 cores of a shared 32-core machine, at `nice 10`, with `fsync` off. Each chunk writes one row, and
each stream commits after 500 chunks, when its rows are checked (22,527 and 26,534 commits). The longest time between two chunks of one
writer was 381 ms and 170 ms. `SLIPSTREAM_TEST_HANDOFF_DURATION=10m` selects the long run.

`TestSeededInterleavings` passed 20,000 seeds. That run and the handoff runs precede
[keeping streams across a Reset](../relay/relay-failover-streams.md).

## A hung backend of an open stream
The watchdog watched only the leader, so it found such a backend when the stream committed, and the visible position then stood still for the detection, the store's recovery
and the whole stream: 10 to 22 s. It now also watches each worker's call. A worker may wait for another stream's lock for any time, so the monitor reports the lock waits on request.
A disk wait of an unrelated process used to reset the count of idle periods, which under load postponed detection without limit. Such a period is now only left out.
The store's crash recovery remains: a backend that holds row locks and takes no signal can only be killed.
Its redo took up to 14.5 s, so the watchdog starts a checkpoint after 1.5 s without progress, and does not wait for it.

## Resulting rules and constants

- **`seeded.json`.** `database`, `postgres_bin_directory` and, optionally, `description_end`: the position before which the replica publishes no snapshot. Here and in `relay.json`, a name that is not UTF-8 is an object with the key `base64`. The file is written atomically after a seed is on disk, and removed before the next begins. Without it the replica seeds.

- **`seeding.json`.** Exists while a seed can be resumed: the database, the positions of its first and latest snapshots, a heartbeat after the latest, the statements of its indexes, its table patterns, and counts of failures. It is removed before apply starts.

- **`heartbeat.json`.** The history, position and nonce of the last heartbeat that the replica received, or after a seed of one that follows its snapshot. It is removed after `seeded.json`. A missing or torn file is ignored.

- **`log-change.json`.** The first position of another pgoutput log, or 0 after a seed from a peer, until a later heartbeat is durable. No snapshot is published in between.

- **`lineage.json`.** The primary's history and start time, written before any commit under them and removed after `seeded.json`. Without it, a replica accepts no router's session that has read elsewhere until a relay answers.

- **`segments.json`.** A `value` and its CRC-32. For each open transaction it has the prefixes of its changes that are prepared, each with its segments and checksums, and its tables' revisions. A missing, damaged or outdated file costs only that work.

A prepared transaction is named `slipstream-apply:INCARNATION:NUMBER:xid=XID`, where the incarnation is random for each run of apply. By the 64-bit transaction ID,
which earlier releases omit, a listed transaction that is neither prepared nor committed counts as damage. Recovery commits the prepared ones that the
latest row lists. It keeps the segments of streams that the replica's process still holds or `segments.json` lists, and rolls back everything else.

A commit with prepared transactions also inserts its pending changes into `slipstream.pending`. The transaction that applies them deletes all rows, and recovery
applies any that remain.

Besides the primary's changes, a block can hold schema changes whose payload is `table action 1 ` and a JSON object. Each installs a shadow table or makes a table unavailable.
Recovery drops the other tables of the schema `pg_slipstream`. Its materialized views hold the files of dropped tables for a moment.

`slipstream.deferred_change` has one row for each commit in the deferred queue: its `position` as a `bigint`, and its deferred `changes` as one such block.
Recovery deletes the rows after the store's position, and applies the others.

A store without `slipstream.pending` is of release d656498. Before recovery, one transaction converts its column `incarnation` to `prepared_ids`, and its table `slipstream.deferred` to `slipstream.pending`.

- **`prepared_ids`, `has_pending_changes`.** Those of its latest commit. Recovery commits the former. After a crash with the latter, the tables are copied.

Inserts that commit before their slice also insert a row into `slipstream.undo`. Recovery deletes the user rows that it names if its position is after the latest
one in `slipstream.progress`, and each flush deletes the rows of `slipstream.undo` that are decided.
