# Segments: keeping a stream's work across a crash of the store

## Problem

Only a crash of the store removes a [hung backend](../store/hung-backend.md#near-a-large-commit), and it discards every open transaction. Near the commit of a 5M-row transaction, applying it again is a stall of more than P3's 10 s.

A prepared transaction survives a crash. But nothing can change its rows until it commits, not even the worker that prepared it.

## Options

| Option | Without a fault | After a hang | Outcome |
|---|---|---|---|
| Prepare when the watchdog suspects a hang | No cost | Loses the hung worker's part, or everything if it blocks the others | Always on |
| Prepare at intervals | A transaction that writes a prepared row again is applied again | Loses at most one interval, also in a crash | `--segment-rows`: off, then the default together with the next option, and [off again](#deferral-removed) |
| Defer changes to prepared rows until after the commit | Needs a set of key hashes and a durable record of those changes. | The same | [Built later](#intervals-by-default) |
| Intervals only for tables whose previous large transaction wrote no row twice | A scan of the keys. A one-off migration of such a table is still applied again. | The same, except for the first such transaction | Not built |
| Write a two-phase state file for the lost transaction before the restart | No cost | Loses almost nothing | Rejected: it forges a private format of each PostgreSQL version |

Intervals were at first off by default because of who pays. A hang is rare and affects one replica. `UPDATE t ...; UPDATE t ... WHERE rare; COMMIT` is an ordinary migration, and would delay every replica at once.

## Design of the first version

- **One protocol.** Every stream with several workers commits as segments that the decision lists, so the path is used all the time. A worker that has finished prepares at once, and keeps its work if another one hangs in the commit.
- **The replay is the one of a relay change.** The stream comes back as a candidate, and byte comparison maps the new indexes. For 5M rows that took 1.1 to 4.1 s, beside the workers.
- **Partitions are halved, not reassigned.** A half of a partition lies within its segments, so a new worker needs only a start index. The lost partition gets about half of the 16 workers.
- **Conflicts need no key hashes.** Each one is a lock wait or a missing row. An error counts as divergence only once the worker has no segment.
- **The list of segments is always valid.** A rewind removes segments under the mutex, before they are rolled back, so a crash at any time hands over none that holds a voided change.

## Runs

Here "by default" means the first version, without intervals.

`slipstream cluster` with 3 replicas and `chaos observe --full-load --omit-rewrites`, on one AMD EPYC virtual machine of 32 cores with PostgreSQL 18.6 and 1 to 6% steal. A rebill took 68 to 79 s.
A script put a backend of each replica that ran an `UPDATE` into a ptrace stop, 0.2 to 1.4 s before the rebill's end, and sampled the visible position every 20 ms.
So all three replicas recover at once, which is worse than one. Every run ended with equal checksums, and the checker found no wrong or stale read. It does not judge the stalls of faults from outside.

| Build | Longest stall of each hang, in seconds | Notes |
|---|---|---|
| Without segments | 16.1, 18.7 | Any backend that was not idle. A third hang, of a session that was idle in a transaction, caused no stall. |
| On suspicion, first version | 2.6, 6.9, 8.2, 21.5, 24.0, 31.9 | See below for the last three. |
| On suspicion | 2.9, 6.2, 8.5, 9.7, 13.2, 13.6 | 13.2: only one worker of four could prepare. 13.6: a restart of 5.5 s, and then one partition. |
| Also every 500,000 rows | 2.3, 2.7, 2.7, 5.2, 5.5, 6.6 | |
| The same | 2.1, 3.1, 4.4, 4.5, 7.0, 7.4 | The restart is 5 to 7 s of the longest. |

`slipstream-lab bench`, one run each: lag p50, p99 and maximum were 13.3, 36.4 and 263 ms without segments, and 13.0, 35.0 and 178 ms by default.
With segments every 500,000 rows, two runs had 14.2, 103 and 279 ms, and 15.1, 122 and 532 ms. [The cause](#the-p99-lag) was found later.

The lag at the commit of one transaction on 5M rows, with one replica and no other load, one run each:

| Transaction | Default | Every 500,000 rows |
|---|---|---|
| Insert all rows | 0.06 s | 0.06 s |
| Update all rows | 0.12 s | 0.12 s |
| Update all rows, then 1,000 scattered ones | 0.05 s | **12.1 s** |
| Update all rows twice | 0.03 s | Not measured: the run's time limit ended it. |

`slipstream-lab chaos --source wal` had no violation in 66 faults of all kinds by default, nor in 62 faults of backends, stores and commits with segments every 2,000 rows.
The latter run had 5 streams that were kept across a restart, and 459 conflicts with segments.

## Failures and wrong guesses

- **Preparing on suspicion was expected to fail rarely.** It saved nothing in 2 of 12 hangs. Once `PREPARE` blocked, probably on a WAL insertion lock (31.9 s). Once every worker was blocked inside its statement (21.5 s). Both remain possible with `--segment-rows 0`.
- **Three quarters of the rows are not three quarters of the time.** One partition of four took up to 7 s again, and the whole transaction 16 to 19 s.
- **Small streams took the spare workers** in the first version, and left 4 for the rebill (24.0 s). The largest stream now chooses first.
- **A worker could prepare, conflict and start again for ever** if requests for segments kept coming. The model test found it. A worker now passes its last conflict before it prepares again.
- **The supervisor kept streams only if the store had exited.** Apply often sees its connections close first. It now keeps them after any failure, except for a seed, a full disk or four attempts without a durable commit.

## Intervals by default

Two costs had kept intervals off: the p99 lag, and the repetition of a transaction that writes a prepared row again.
The runs are from the same machine. Its host stole from 0 to 19% of the CPU time, which often outweighs the effect being measured.

### The p99 lag

The suspects were the flush of each `PREPARE`, 40 `COMMIT PREPARED` in series, overflowing snapshots and a leader that waits for workers. With `log_min_duration_statement=60`, no `PREPARE` or `COMMIT PREPARED` appeared at all.
The longest period of high lag was 4 s at the middle of the rebill, when every worker ran slow `UPDATE`s back to back and the machine wrote 950 MB/s.

The rebill sets a savepoint after 2.5M rows and rolls back 125,000. A segment of 500,000 rows ends a few chunks after that savepoint, so the rollback discarded it, and all replicas applied it again at full speed.
Now a worker ends a segment before a chunk that begins a subtransaction if it is half full. A subtransaction of less than half a segment then never crosses an end.
The commit also uses the leader's idle sessions for its `COMMIT PREPARED`. That was not timed by itself.

| `slipstream-lab bench`, one run each | Lag p50 / p99 / max, ms | The primary's commit, p99 | Steal in the rebill |
|---|---|---|---|
| Intervals, before (with the statement log) | 18.2 / 142 / 460 | 73.8 | 1 to 4% |
| Intervals, after | 15.8 / 56.8 / 198 | 29.7 | 18% at its start, then 0 |
| Intervals, after | 12.9 / 29.9 / 236 | 14.7 | 0 |
| `--segment-rows 0` | 24.7 / 87.5 / 200 | 39.9 | 13 to 17% |

The quiet run matches the 35 ms that the first version had without intervals. The runs did not alternate often enough to resolve a small cost.

### Changes of prepared rows

| Option | Outcome |
|---|---|
| Roll back only the segments that conflict | 1,000 scattered rows reach all of them. |
| Defer every chunk after the first conflict | Needs no key sets. But once that list is too long, only a repetition of everything shortens it, so the worst case stays 12 s. |
| A Bloom filter of the keys | Safe, but 1% of false positives would defer 50,000 rows of every rebill. |
| Defer by key; prepare a segment again when it has absorbed its deferred changes | Not built. A scattered second pass would rewrite each segment many times, and always leave a share of the rows for the commit. |
| Defer by key; past a limit, move the segments into the open transaction one at a time | Chosen. Each segment is rewritten at most once, and the stream ends up as it would be without intervals. |

- **A key has one owner**, and the deferred changes are kept with that owner. So each list depends on one `COMMIT PREPARED` only, and the lists run in parallel.
- **The next Engine rolls the lists forward, not the store's recovery.** Recovery has a timeout of 1 to 3 s and no monitor, and the Engine already has the code.
- **A key set's entry has a 48-bit hash and a bitmap of 16 adjacent integers.** A collision defers a row needlessly, which is safe.
- **A reopened row is merged with its deferred changes**, so a backlog of a sequential second pass writes each row once.

The lag at the commit in seconds, with one replica and no other load, one run per figure. The transaction updates 5M rows in 4 to 9 s, which is as fast as four workers or faster, and then updates scattered rows again.
The table's pages have room for a second version only.

| Rows updated again | Without intervals, two runs | Limit of 125,000 deferred changes, 4 sessions at the commit | Final: limit of 250,000, 12 sessions |
|---|---|---|---|
| None | 0.15; 1.5 and 1.8 | 0.2 and 0.5 | |
| 1,000 | 0.5; 0.1 | 1.5 | 1.3 |
| 100,000 | 0.1; 0.03 | 0.7 | 0.6 |
| 250,000 | 1.2; 0.1 | 2.4 (reopened) | 1.0 |
| 312,500 | | | **3.1** (reopened) |
| 1,000,000 | 0.1; 0.1 | 1.1 (reopened) | **2.9** (reopened) |

In the first two rows the workers were up to 1.2M rows behind at the commit, in every build, and the lag is that backlog.
The worst case is a commit just after reopening has begun: it waits for that segment, and then for nearly all deferred changes. Reopening doubled the store's CPU time for the last row (92 s against 44).
Updating all rows twice lagged 0.08 s, in one run of a build that still read chunks again for their keys. Another run of that build, with a primary that wrote the 1,000,000 rows in 10 s, lagged **11 s**. It was not repeated at that pace.

### Faults

| Check | Result |
|---|---|
| Hangs aimed at a running `UPDATE` in a rebill's last 100,000 rows, on 3 replicas at once | Stalls of 4.2, 4.5, 4.9, 7.2, 8.5 and **11.1** s in one run, and 2.7, 3.2, 3.5, 3.7, 3.7 and 3.9 s in another. Steal was not recorded. Equal checksums, and no wrong or stale read. |
| `chaos --source wal`, segments of 500 rows, faults of backends, stores and commits, and kills | 70 faults, no violation. Workers began to reopen 211 times, 10 streams were kept, and 1 start rolled deferred changes forward. |
| `chaos --source pgoutput`, segments of 4,000 rows, similar faults | 38 faults, no violation. |
| A store of the previous release | It opened without a seed, and applied a transaction that wrote prepared rows again. |

The 11.1 s were 1.4 s until the kill, 8.9 s of restart (0.8 for shared memory, 1.0 for `fsync`, 5.0 for 460 MB of redo after a blocked checkpoint, 1.7 for the final checkpoint) and 0.8 s for the first batch.
The rebill kept its 40 segments, and its commit stalled the replica for 1.7 s. What remains over the bound is [the store's crash recovery](../store/hung-backend.md#redo).

### Failures and wrong guesses

- **Reading a segment's chunks again to find its keys** needed no state across savepoints, and looked cheap at the rebill's 60,000 rows/s. But an idle primary writes 700,000 rows/s, every worker decodes every chunk, and each pause becomes backlog.
  A plain update of 5M rows lagged 3.2 s, and 18 s in a run with heavy steal. Workers now record the keys as they apply them, which was also less code.
- **The store does not apply 400,000 deferred rows a second.** Scattered rows took about 100,000 a second on four sessions, which is why the commit borrows the leader's.
- **Not unified:** batches' parts and streams' segments. A part is named after its decision and needs no list, and its last writer commits without a `PREPARE`, so one protocol would add a flush to large batches.

## Keys that cannot be hashed

A `numeric` key has no hash, because equal values can differ in their bytes. So the first segment owned every key of such a table, and all later changes were deferred.
A plain update of 740,000 or 850,000 rows then lagged 3.7 and 3.6 s. Every test and timing had used hashable keys.
Without segments at intervals it lagged 0.12 and 0.14 s (one run each), so a stream with many such changes now gets none.
My first rule counted a single such row, and a test of deferred changes failed on that: a mass update would have lost its segments to one row of a price list. A hang near its commit can still repeat all of it.

## Deferral removed

Deferral and reopening, 460 lines, were removed when [stream apply was rebuilt](stream-apply.md). Release d656498 has them, and 610d41d is the last commit that does.

A row that a transaction has written is either changeable or prepared. After N prepared rows, a second pass must wait for the commit or roll them back, and the commit can come at the worst moment.
If the primary writes r rows a second and the replica R, reopening leaves up to rN/4R rows for the commit: 625,000 at 5M rows with r = R/2, and four times that at 20M. No tuning brings that under a second.

| Other way to have both | Why not |
|---|---|
| Intervals only while the primary is slow | A slow first pass can precede a fast second one, and all 460 lines stay. |
| Intervals only for tables whose last job had one pass | The first job with two passes then stalls every replica for the whole transaction. |
| Commit at intervals, and hide those transactions from snapshots | It forges snapshot files, and moves the cost to every rollback. |
| Write a two-phase state file after the crash | A hint bit of an abort can reach the disk before its WAL record, so rows could be lost silently. |

So intervals were turned off, until they were [measured in time](resumable-work.md#open-transactions). A hang is rare and affects one replica, while a second pass is ordinary and delays all. Two changes reduce what a hang costs: a large stream has 16 workers and not 4,
so the hung one holds a sixteenth, and its buckets are then divided among 8. A hang that blocks every worker, or a crash without warning, repeats the whole stream.

The longest stall in seconds after a ptrace stop of a running `UPDATE` near the end of 5M rows. One replica with 8 workers shared a virtual machine of 8 cores with the primary, on PostgreSQL 18.6. The builds did not alternate.

| Case | d656498 | Without intervals |
|---|---|---|
| No other load | 1.0, 1.9, 3.4, 1.4 | 3.3, 4.2, 2.3, 2.4 |
| The same, with a kill of that backend instead | Not run | 5.5 |
| `chaos observe --full-load --rate 5000` | 3.3, 2.0 | 5.0, 2.9, 3.4, 4.8 |
| The same, and a second pass over a tenth of the rows follows the hang | **31.7** | **22.6** at first; then 3.2 |

At first any conflict with a segment made its worker start again, which gave the 22.6 s. Now the table's later rows become pending while at most a quarter as many changes follow the conflict as precede it.
Beyond 32,768 pending rows that table catches up alone, so the 3.2 s apply to the other tables. Its own delay was not measured. None of these hangs blocked a second worker.

## Resulting rules and constants

A crash of the store discards open transactions. So 0.5 s before the watchdog restarts the store or apply, each worker of a large stream ends its transaction with `PREPARE TRANSACTION`,
as a *segment*. All workers also do so at intervals, at the same change.

The replica's process keeps the stream's chunks across the restart, and compares them with the relay's replay. It applies only what no segment holds, and divides
a lost worker's keys among further workers. A new process finds the segments of the intervals in a manifest, and keeps them if the replay has the same checksum.

| Event | Effect |
|---|---|
| A savepoint rollback or an abort reaches a segment | That segment and the later ones of its keys are rolled back. |
| The stream changes a row of a segment | The table's later rows become pending. If more than a quarter as many changes follow as precede, the worker rolls back its segments and starts again instead. |
| A segment blocks committed work | The segments of all open streams are rolled back, because PostgreSQL does not name the holder. |
| There are twice as many segments as `--max-workers` | Only committed streams prepare further ones. |
