# Resuming a catch-up and an open transaction after a restart

## Problem

A kill during a catch-up with 2.5% of a 6.7 GB table copied it whole: 218 s unreadable, 92 GB written. The backlog was only in memory and unlinked files.
A kill late in a transaction of 30M rows applied all of them again, for 49 s on 8 cores, because recovery rolled back all undecided work.

Both need a name for "these changes of that transaction" that outlives the process, and that is right in another relay's log, whose chunks, indexes and rolled-back ranges differ.
That name is the *ordinal* among the surviving changes, with a digest of those changes. The digest is two CRCs over a chunk's bytes, carried from chunk to chunk, so it needs no decoding.

## Catch-ups

| Option | Outcome |
|---|---|
| Store the backlog's rows in the commit | The commit would write up to 1 GB while all tables wait. Kept only for the few rows that the serial writer holds back. |
| Store them in the background | A kill in the first seconds still costs a copy. |
| Keep the chunk files | They need a flush before the decision, and neither a base image nor a clone has them. |
| Apply the whole transaction again, idempotently | Wrong for keyless tables and for key changes that keep an out-of-line value, and unbounded. |
| Record the routing, and route again | It depends on measured weights and on timing. |
| Record the runs of ordinals that no worker has applied | Chosen. A backlog that is a suffix is two runs. The commit reads only the destinations of partly applied chunks. |

- **The first attempt reads the same selection as a resumed one**, from the retained chunks. The separate readers of postponed rows are gone, so every catch-up and model run tests the selection.
- **The backlog commits in pieces of about 2 s.** The catch-up's engine now records its decisions, so recovery commits its prepared transactions. It makes no early inserts, which would need undo records of their own.
- **A failure is retried from the record**, three times without progress. Any failure used to cause a copy.
- **Schema changes have no ordinal.** With them in the digest, a backfill's catch-up became a copy in 2 of 2 resumptions from the other source, and in 1 of 2 from another relay with pgoutput:
  relays add and complete payloads from the primary's state when they decode. Without them all 4 resumed. A prefix's digest keeps them, because they decide where its rows belong.
- **An enum label's rename** was noticed only by a running catch-up. The record has a digest of the renamed labels.

## Open transactions

| Option | Outcome |
|---|---|
| List each worker's segments, and route the replay as before | It needs the router's state on disk, and decodes every row again. |
| Resume from a relay's bookmark, without a replay | Constant time, but only on one incarnation of one relay, and a conflict needs the earlier chunks anyway. Not built. |
| A companion process that prepares when the replica dies | It covers neither a crash of the store nor a power loss. |
| All workers end their segments at one chunk | Chosen. The saved work is a prefix, so the router only checksums it. |

[Intervals were off](stream-segments.md#deferral-removed) because a prepared row cannot be changed before the commit. That has not changed, so [the first interval is long](#when-to-save-first).
Later intervals add no such cost, and are 1.7 s or an eighth of the time so far. With 16 workers the 512 segments last for 32 intervals, and all later work is at risk.

## Runs

PostgreSQL 18.6, one table of two integers, and one replica on 3 CPUs, so with 3 workers. The machine's load was 36 to 80 on 32 CPUs. Single runs unless three figures are given.
The first interval was 5 s. The time is from the restart, or else the commit, until a fresh read of the table succeeds. Sums of the rows matched in every run.

| Case | Before | After | Peak memory after |
|---|---|---|---|
| Kill before the commit of an update of 2M rows | 4.5 s | 5.3 s; no interval had ended | 215 MiB |
| The same with 10M rows | 19.4 s | 3.0 s; 9.67M rows kept | 263 MiB |
| Kill 2 s into the catch-up with a backfill of 4M rows | 8.3 s, by a copy | 6.3 s | 272 MiB |
| Kill 8 s into that of 10M rows | Not run | 5.4 s; 6.8M rows kept | 264 MiB |
| A catch-up with 3M rows without a kill, alternating | 4.5, 5.5, 5.6 s | 5.8, 5.5, 6.0 s | 333 MiB |

The relay's replay of 10M rows took 0.45 s, and reading them for a catch-up 0.48 s. That is the only part that grows with the transaction, besides the last interval. For 50M such rows it would be 2.3 s,
and the last interval up to an eighth of the work. So the goal of 5 s is plausible with 16 workers, and out of reach with 3. Neither was measured.

The price is a second pass over saved rows. The update of 5M rows is followed by one of every n-th row:

| Second pass | `--segment-interval 0` | Default |
|---|---|---|
| Every 10th row | 0.10 s | **2.3 s** |
| Every 3rd row | Not run | **10.3 s** |
| Every row | 0.18 s | 0.12 s |

Other tables lagged at most 0.5 s. The worst case is a commit just after the workers have started again, and costs every replica what a kill used to cost one.

## When to save first

A first interval of 5 s made an ordinary job of 5M rows pay without any fault. No policy removes that price once rows are prepared: a second pass waits for the commit, or repeats the first.

| Option | Outcome |
|---|---|
| Roll back at the first conflict, and apply again while the transaction is open | Not built. It hides the repetition only if the second pass outlasts it, so a short pass would cost all rows. |
| Never roll back | Not built. A whole second pass would follow the commit. |
| Only a longer time | Not built. By extrapolation 50M rows take 21 s on 32 cores, so they would never be saved. |
| Only a number of changes | Not built. Wide or cold rows take minutes below any such number. |
| 30 s, or 5 s from 12M changes on | Chosen. 12M exceeds two passes over 5M rows, and 30 s leaves half of the 60 s for a recovery. |
| No first save while the stream writes rows twice | Also chosen. A threshold can fall inside a second pass, and a trigger can update one row throughout. The router compares each key with those of every 1,021st change. |

The delay in seconds from the commit to a fresh read, after an update of 5M rows and then of every n-th row. The builds alternated on the same 3 CPUs, at a load of 80 to 210 on 32.
The last figure of the third round was lost, so a fourth run of that build follows.

| Second pass | ea81ac0, without intervals | First interval of 5 s | Chosen |
|---|---|---|---|
| Every 10th row | 0.15, 0.11, 0.09 | **4.7, 3.2, 5.2** | 0.19, 0.06, 0.17, 0.14 |
| Every 3rd row | 0.10, 0.07, 0.06 | **23.6, 20.5, 27.1** | 0.08, 0.08, lost, 0.05 |

The trade-off: a kill repeats up to 30 s of work instead of 5 s, and without intervals all. A job that passes a threshold and only then begins a second pass still pays in proportion to its size.
One kill before the commit of 14M inserts, under that load, kept 12.6M of them, and the table was fresh 15.6 s after the restart. The sampling's own CPU time was not measured.

## Wrong guesses

- **Updates cannot show a row that is applied twice.** Two mutations of the code survived the random restarts until those also inserted rows, and had pending rows inside a prefix.
- **A digest that differs is not yet a verdict.** A replay has a rolled-back range before its rollback. The manifest has the stream's length, and a prefix is given up only after that.
- **Time in steps includes lock waits**, so a small transaction would have prepared too. If its segment blocked a commit, the segments of all streams would be rolled back. Only heavy streams have intervals.

## Not done

- A restart that excludes a table with saved rows waits for their locks, until the watchdog rolls them back after 5 s.
- A prefix with rows of a shadow table needs that table's predicted definition on disk. Such a load is repeated from its start.
- A large transaction that commits while its table is catching up is one piece of that catch-up.

## Resulting rules and constants

A catch-up commits its rows about every 2 s, and resumes after a restart or a power loss by reading its transaction from a relay again. The table is copied instead if no relay has
those rows, if an enum label is renamed meanwhile, or if three attempts make no progress. A catch-up, and a copy above 16 MiB from the primary, continue after a rename, a new owner or default, `DROP NOT NULL`, or a new column that is NULL or a constant of a built-in type. After most other changes of its columns or parent, such a copy keeps its rows and continues on a new snapshot, while a catch-up is replaced by a copy. A copy that fails twice leaves its indexes to the background. A later `TRUNCATE` usually ends a copy and makes the table ready. Two catch-ups and two copies can run at once, and beside them a copy of tables up to 64 MiB.

## The rules in detail

Workers save their work on an open transaction as [segments](../../../docs/architecture.md): first once one has spent `--segment-interval` (30 s) on it, or a sixth of that if it has 12 million row changes.
They then save after each eighth of the time so far, at most every 1.7 s, and also just before the watchdog restarts the store. A restart, a crash or a power loss repeats only the later work, after the relay has sent the transaction again.

| Case | Effect |
|---|---|
| The transaction changes a saved row again | Its later rows wait for the commit, and their table catches up if they are many. If they exceed a quarter of the earlier ones, it is applied again from its start. Either can make the table unreadable for as long as those rows take. Use `--segment-interval 0` for such long jobs with a second pass. |
| It is writing many rows twice before the first save | Nothing is saved until as many changes have followed the last such row as precede it. |
| It has rows for a [shadow table](../../../docs/bulk-jobs.md), or rows that wait for its commit | No work from the first such row on is saved at intervals. |
| `--segment-rows N` | Workers also save after N row changes for every four of them. |
