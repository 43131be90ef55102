# Stream apply: no transaction loses its parallel work

## Problem

In d656498 one property of a large transaction discarded everything that its workers had applied, and it started again, mostly on one session after its commit.
Maximum lag in seconds, with 5M rows, 3,000 small transactions a second and PostgreSQL 18.6, one run each:

| Job | d656498 | Physical standby | Cause |
|---|---|---|---|
| An update after `TRUNCATE` of 100 rows; after `DISABLE TRIGGER`; before `DROP TABLE` | 21.1; 20.0; 30.0 | 0.1 to 0.2 | Any catalog change left the stream no worker |
| One key change beside an out-of-line value, after 3M rows | 17 to 19 | | The stream restarted on one worker |
| An update of every row, and then of every tenth | 1.7 to 3.1 | 0.2 | [Deferral and reopening](stream-segments.md#intervals-by-default) |
| 200 sessions with 20,000 rows each; 64 with 50,000 | 10.8; 4.1 | 0.6; 1.6 | 64 workers covered 16 streams |
| 5,000 to 10,000 rows a transaction, at 285,000 rows/s | 21.1 and growing | 0.3 | One commit at a time, each with two flushes |

Apply also had eight ways to commit, recovery in three files, and a worker with eight booleans that four goroutines wrote.

## Options

Only the chosen ones were built, except where a figure is given.

| Question | Options | Choice and reason |
|---|---|---|
| When DDL runs | In a worker's transaction; in the deciding one; after the decision | After it, from a durable record. Any other transaction waits for the prepared ones' locks, and which locks a reconciliation takes is not known in advance. Without prepared transactions it joins the deciding one and needs no record. |
| Which rows may pass a DDL | Those with an unchanged layout hash; those of tables that it does not name; a comparison with the stored descriptions | The comparison. The hash misses `time(0)` to `time(2)`, after which an early write rounds silently, and a column that is dropped and added again. By name, `DISABLE TRIGGER` or `SET DEFAULT` would make the whole table wait. |
| A row that needs a lifted constraint | Predict it; let it fail | It fails, and its table's later rows become pending. The first version made the whole transaction pending. |
| Splitting a chunk | A copy for each worker; two bytes of routing for each change | Routing. The replay comparison and rollbacks need the original order, and a change of the catalog must route again. A worker skips a chunk without one of its buckets. |
| More workers for a growing stream | Start all with 4; restart on 16; pin the keys written so far | Pinning. The first chunks are read again for their keys only at that moment, so a medium transaction hashes no key, and commits without a flush. |
| A key change that keeps an out-of-line value | Hand the value over; make both keys pending; pin the new key | Pinning, and pending only if the new key may have been vacated by another worker, which a Bloom filter tells. A hand-over is a wait between workers, and pending alone is unbounded for a mass key change. |
| Keys whose equal values differ in their bytes (`citext`, `interval`, `float8`, `char(n)`, and every type that is not listed) | One worker; a hash for each type; hash the bytes until a conflict | The last. A row keeps its bytes, so only a replacement by an equal key can conflict, and that shows as a wait or a unique violation. |
| Consecutive commits | One decision for several streams; apply later streams meanwhile | The latter. A shared decision needs `PREPARE` for all but one. The leader used to stop reading at each commit, so a backlog was applied one stream at a time and never ended. |
| Workers | A goroutine and a condition variable each; tasks from a state machine | Tasks. With 256 workers, each batch would wake them all. |
| Batch partitions | Names derived from the position; listed IDs | Listed IDs, as for streams. The last writer still commits with the decision, so there is no further flush. |

## Results

`slipstream-lab bench jobs --clients 5` with PostgreSQL 18.6, the WAL decoder and 3,000 bookings/s. All processes shared one virtual machine of 8 cores, whose speed can vary by a factor of 2,
so a stream had 8 workers. Maximum lag in milliseconds, one run each. Checksums were equal in every run. The job's table was unavailable for 9.1 s with seed 76 and 1.5 s with seed 55, and otherwise never.

| Job | Slipstream | Standby |
|---|---|---|
| The update after `TRUNCATE`; after `DISABLE TRIGGER`; before `DROP TABLE` | 95; 55; 103 | 72; 72; 51 |
| Every row, and then every tenth | 52 | 47 |
| `TRUNCATE`, and 60M rows of an excluded table | 173 | 728 |
| 20M rows with `TRUNCATE`, `GRANT`, a second pass and `DROP TABLE` | 542, beside a commit of 521 on the primary | Not run |
| Generated seeds 78, 32, 29, 23 and 39 | 153, 158, 164, 203, 217 | 198, 158, 147, 66, 176 |
| Seeds 65, 4, 53, 9 and 54 | 427, 428, 457, 466, 506 | 491, 138, 78, 47, 2,378 |
| Seeds 27 and 76 (mass deletes), and 55 (16 sessions) | **1,977, 9,996, 2,727** | 1,661, 4,281, 8,632 |

The seeds were picked for having no new storage or layout, and ran on commit bf4051b, which still spilled chunks in the dispatcher.

| The plain update of 5M rows, alternating | p99, ms | Maximum, ms | Store cores | Peak MiB of the replica's process |
|---|---|---|---|---|
| d656498 | 16; 24; 23 | 45; 77; 72 | 0.61; 0.81; 0.76 | 288 to 293 |
| Rebuilt | 18; 22; 23 | 52; 65; 79 | 0.73; 0.89; 0.97 | 380 to 401 |

A replica of d656498 that was killed after its early inserts, after its prepares, and between the commits of
a batch's or a stream's prepared parts (with deferred changes) opened in the new build without a seed each time.

## Further jobs

The same set-up, with tables of 1M to 3M rows. Maximum lag in milliseconds, one run each. Those marked † ran with the [cutoff](stream-cutoff.md), in builds from 86a8d60 on.

| Job | Slipstream | Standby | On pgoutput † |
|---|---|---|---|
| `CLUSTER`, `VACUUM FULL` and `REINDEX`, also between updates | 107 | 164 | |
| `MERGE` with an audit trigger, a new role and a new owner | 171 | 55 | |
| A cascading delete; an update that moves every row to another partition | 81; 160 | 69; 89 | **14,317; 16,603** |
| Two updates of alternate rows at once | 154 | 376 | |
| One row updated 60,000 times † (the primary had not finished 1M after two minutes) | 36 | 36 | |
| 1M subtransactions, of which 1% roll back † | 201 | 144 | **38,174** |
| Every key changed twice †; an update that includes all customers of the bookings † | 99; 179 | 109; 68 | |
| An abort and a retry at once †; `PREPARE TRANSACTION` † | 63; 56 | 82; 54 | **6,489; 8,585** |
| `lower()` on a `citext` key †, before and after its bucket ignored case | 862 (unavailable for 8.5 s); 89 | 27; 31 | |
| Seeds 301, 303 †, 306 † and 307 † | 158, 465, 110, 519 | 514, 150, 26, 47 | |
| Seeds 302 † (200 sessions) and 76 | **1,173, 3,168** | 515, 2,266 | |
| Seeds 27, 304, 305 and 308, all † | 534, **1,214, 1,240**, 600 | 814, 238, 2,576, 1,253 | |
| Seconds for which their table was unavailable | **4.1, 4.3**, 9.5, 23.9 | 0, 3.4, 40.5, 57.5 | |

On pgoutput, apply never reported a delay, and the walsender averaged 0.66 to 0.98 cores: these jobs exceed what it carries.

**The store's CPU time.** On the plain update it used 0.93 and 0.95 cores, against 0.76, 0.76 and 0.81 on d656498. The guess was the 8 workers instead of 4, but with 4 it used 0.89 and 0.98.
In a sample of 15 s those workers had 8% more user time than d656498's, but 2.9 s of system time instead of 0.6, and 142,000 page faults instead of 54,000. Each process faults in each page of shared memory
that it writes, and that build had 512 MB of WAL buffers. A later build with 256 MB and 8 workers used 0.88 cores, with 140,000 faults (one run). With 64 MB there were a third fewer faults for each row,
in a run whose speed was not comparable. Huge pages were not tried, and the replica's higher memory was not analysed.

**Early inserts stay.** At 20,000 bookings/s, in three alternating runs, the p99 was 15.7, 17.1 and 15.8 ms with them and 17.8, 19.0 and 18.8 ms without. The store used 0.55, 0.63 and 0.51 cores against 0.54, 0.65 and 0.51.
Their recovery would have to stay in any case, for data directories of d656498.

## Failures and wrong guesses

- **Applying later streams meanwhile did not fix the steady batches** (28.8 s). A relay sends up to 8,192 changes as a plain commit, so most of those transactions were no streams, and the streams between them
  cut each batch to one or two commits. A plain commit of over 1,024 changes is now applied as a stream while a stream's commit is queued.
- **A worker for each of 200 streams gave 5.7 s.** The process had 542 MiB against the collector's limit of 416, and used three times its usual CPU time. Steps are now limited to 32 at a time, and sessions share their buffers.
  Both were changed together.
- **The last worker of a commit did not prepare when the watchdog suspected a hang**, because it was to commit with the decision. The model test that counts repeated rows found it.
- **The leader no longer waits for a rollback**, so the monitor could act on a lock wait that had ended, and roll a worker back by a third of its work. Observations now carry an epoch.

Those two lags are from a machine with a load average of 50 to 90 on 32 cores, and show only the defects.

## Cases that stay slow

- A permutation of many keys with out-of-line values. Those rows are pending, one statement each. If they are many, [only their table waits](shadow-tables.md).
- A transaction that replaces keys by equal ones that differ in more than case and trailing spaces, or after it has written them in its first chunks. It restarts at that table's first change, with one worker for the table.
  If such a replacement meets a pending key, the table is copied. A test showed that the first version seeded again.

## Resulting rules and constants

The dispatcher appends a stream's chunks to a queue that spills to disk and so never blocks. **Workers** apply the stream while it is open, and while earlier ones commit.
When its own commit arrives, only the last chunks are left. A stream starts with one worker, whose commit waits for no disk. It gets up to 16, without repeating any work,
when that worker falls behind or after `--parallel-rows` changes. A smaller stream that no worker has begun by its commit, as in a backlog, joins a batch instead. Each chunk is *routed* once:

| Change in an open transaction | Treatment |
|---|---|
| A row, also one that the transaction has written before | The worker of its key applies it. |
| A key change that keeps an out-of-line value | The new key joins the worker of the old one. If another worker may have written the new key, both keys become pending. |
| DDL or `TRUNCATE` | It is *pending*: it runs at the commit, after the workers' rows and before the snapshot is published. The workers continue. |
| A row of a table that the transaction has created, truncated or rewritten | The worker of its key writes it to a shadow table, whose files the real one receives after the pending DDL. |
| A later row of a table whose columns or key the transaction has changed | Pending |

The work at a commit is bounded. If a table has many pending or still unapplied rows, or needs a new key index, the commit marks it as unavailable, and it catches up on a second engine,
as after a table copy. The commit records which of its changes the table lacks, so the catch-up resumes after a restart. `ATTACH PARTITION` scans nothing, and large dropped files are removed in the background.
