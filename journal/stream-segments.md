# Segments: keeping a stream's work across a crash of the store

## Problem

Only a crash of the store removes a [hung backend](hung-backend.md#near-a-large-commit), and it discards every open transaction. Near the commit of a 5M-row transaction, applying it again is a stall of more than P3's 10 s.

A prepared transaction survives a crash. But nothing can change its rows until it commits, not even the worker that prepared it.

## Options

| Option | Without a fault | After a hang | Outcome |
|---|---|---|---|
| Prepare when the watchdog suspects a hang | No cost | Loses the hung worker's part, or everything if it blocks the others | Always on |
| Prepare at intervals | A transaction that writes a prepared row again is applied again | Loses at most one interval, also in a crash | `--segment-rows`, off by default |
| Defer changes to prepared rows until after the commit | Needs a set of key hashes and a durable record of those changes. A second pass over a fifth of the rows still becomes lag. | The same | Not built |
| Intervals only for tables whose previous large transaction wrote no row twice | A scan of the keys. A one-off migration of such a table is still applied again. | The same, except for the first such transaction | Not built |
| Write a two-phase state file for the lost transaction before the restart | No cost | Loses almost nothing | Rejected: it forges a private format of each PostgreSQL version |

Intervals are off by default because of who pays. A hang is rare and affects one replica. `UPDATE t ...; UPDATE t ... WHERE rare; COMMIT` is an ordinary migration, and would delay every replica at once.

## Design

- **One protocol.** Every stream with several workers commits as segments that the decision lists, so the path is used all the time. A worker that has finished prepares at once, and keeps its work if another one hangs in the commit.
- **The replay is the one of a relay change.** The stream comes back as a candidate, and byte comparison maps the new indexes. For 5M rows that took 1.1 to 4.1 s, beside the workers.
- **Partitions are halved, not reassigned.** A half of a partition lies within its segments, so a new worker needs only a start index. The lost partition gets about half of the 16 workers.
- **Conflicts need no key hashes.** Each one is a lock wait or a missing row. An error counts as divergence only once the worker has no segment.
- **The list of segments is always valid.** A rewind removes segments under the mutex, before they are rolled back, so a crash at any time hands over none that holds a voided change.

## Runs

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
With segments every 500,000 rows, two runs had 14.2, 103 and 279 ms, and 15.1, 122 and 532 ms. The cause of that p99 was not investigated.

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

- **Preparing on suspicion was expected to fail rarely.** It saved nothing in 2 of 12 hangs. Once `PREPARE` blocked, probably on a WAL insertion lock (31.9 s). Once every worker was blocked inside its statement (21.5 s). Both remain possible by default.
- **Three quarters of the rows are not three quarters of the time.** One partition of four took up to 7 s again, and the whole transaction 16 to 19 s.
- **Small streams took the spare workers** in the first version, and left 4 for the rebill (24.0 s). The largest stream now chooses first.
- **A worker could prepare, conflict and start again for ever** if requests for segments kept coming. The model test found it. A worker now passes its last conflict before it prepares again.
- **The supervisor kept streams only if the store had exited.** Apply often sees its connections close first. It now keeps them after any failure, except for a seed, a full disk or four attempts without a durable commit.
