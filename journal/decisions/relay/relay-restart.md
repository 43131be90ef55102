# Restarting a relay late in a large transaction

## Problem

A relay failure may refuse reads for 3 s at most. With one relay, killed at 80% of a rebill and restarted after 1 s, reads were refused
for 10 s. The time had three parts:

1. The restart itself, 1 s.
2. The checkpoint must stay before the oldest open transaction, so the decoder read the whole rebill's WAL once to find the open transactions.
   The replica was accepted 4 to 8 s after the kill.
3. It read that WAL again, and logged 4M rows after a Reset, ahead of every later commit. This took 3.3 to 3.6 s more, and then the commits of the outage followed.

Both passes grow with the transaction. On a slow link they are worse: in a fault test with two relays behind one saturated link of 110 MB/s,
a 12 s partition of the primary left the replicas without a relay for 52 s more.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Take the open transactions from the log, and skip the first pass | Halves the time, which still grows with the transaction. |
| Serve new commits from a recent position, and fill in the large transaction beside them | Its commit still waits for all of its WAL. Needs a merge of two decoders. |
| Save the decoder's whole state, and after a Reset copy the stream's frames within the log | The copy is ahead of later commits again. |
| Save the state, and continue the stream after a rollback record for what was logged since | Replicas have applied those rows, and could return to a savepoint far back. |
| Save the state, decode again and skip the records that the log has | Chunk boundaries depend on an idle timer, so the output is not repeatable. |
| Save the state with a mark in the log, and cut the log back to the mark | Chosen. |

Cutting the log back is what a crash already may do, so readers need nothing new: they wait until the log has passed their position, and get the open
stream replayed in turns with later commits. No format changed. The checkpoint and the slot work as before, and serve whenever the resume point cannot.

Details that were not obvious:

- The log is cut with its index in memory (`ReopenAt`). Recovery would verify all 4 GiB twice more.
- A checkpoint needs the log through its `CompleteFrom`, so the log is never cut to before that. The checkpoint that settles at the large commit
  would thereby void the resume point just when it is far behind. It waits, for at most one interval, until a later resume point is on disk.
- The WAL from the resume point to the log's end is still read once before the cut. That is the check for a restored primary.
- The state includes half-logged TOAST values and unconfirmed speculative inserts. `TestDecoderRestoredAfterAnyRecordDeliversTheSameCommits` restores after each heap and transaction record.

## Measurements

`slipstream-lab bench kill-relay --relays 1`: 3 replicas, 40,000 bookings/s, 5M rows, PostgreSQL 18, an otherwise idle machine with 32 cores.
The versions ran alternately. Each cell has the three runs, and the worst replica of each.

| Version | Reads refused (s) | Maximum lag (s) | First replica accepted after the kill (s) | Lag under 2 s after the kill (s) |
|---|---|---|---|---|
| Checkpoint only | 16.7, 10.0, 10.3 | 17.5, 9.7, 9.5 | 4.2, 7.8, 7.5 | 19.2, 16.1, 16.1 |
| Resume points | 0, 0, 0 | 2.5, 2.6, 1.9 | 1.8, 1.7, 1.7 | 2.5, 2.7, 0 |

## What remains

- A replica still compares the replayed stream with what it has: 2 s for 4M rows. Only that transaction's own commit waits for it.
- With pgoutput the walsender decodes every open transaction again, and nothing on our side can prevent that.
- The relay verifies its whole log at start, about 0.6 s for 4 GiB from the page cache and more from a cold disk.

## The path from commit to replica

Nothing on it waits for the relay's disk: frames are served from memory before they are synced. One exception was found by reading: the watermark file was
written under the mutex that each heartbeat takes, so a stalled disk delayed proofs of freshness. The only timer is the 2 ms batch, against a median lag of 31 to 34 ms in these runs.

In profiles of these runs a replica's relay client took 0.035 to 0.06 cores, of which zstd was 0.02 to 0.04.

**Tried and dropped:** decompressing in `Next`, which removes one goroutine and one wakeup for each frame. `BenchmarkFanOut` with 12 subscribers, alternately and three times each, took
7.9 to 8.4 s of CPU time before and 8.2 to 8.3 s after, with a p99 of 5.8 to 6.7 ms and 6.0 to 6.5 ms. Beside other load it had the higher p99 in all three pairs. The whole path, from the
source's append to `Next`, has a median of 2.5 ms.

## Resulting rules and constants

**Start without a checkpoint.** The decoder keeps its slot, copies another relay's or creates one. PostgreSQL logs the running transactions every 15 s and at each checkpoint, and
every later id is assigned after that record. A restart or a promotion serves as well while no transaction is prepared. If the slot retains such a record from before the oldest open transaction, the decoder reads the WAL from there twice: once to find the open transactions,
and once to stream their rows. Otherwise it waits for them to end, prepared ones included.

**Restart.** About every two seconds the decoder copies its state. It saves the copy as `wal-checkpoint` once the transactions
that were open have ended and the relay's log is durable through a later commit. Only then does the slot advance, to the last list of running transactions before it. A long or prepared
transaction therefore retains WAL, as it would with a logical slot. Nine earlier checkpoints of doubling age cover at least about four minutes. After a failover that has lost the latest one,
the decoder resumes from the newest before the fork, if the promoted server has the WAL from there.

While an open transaction delays the checkpoint by more than 8 MiB of WAL, the decoder also saves `wal-resume-point` about once a
second: its whole state, with the rows that it withholds, and the log's end at that time. After a restart or a reconnect the relay cuts
its log back to that end and continues, so it reads again only the last second or two of WAL, however large the open transactions are.

Without a usable resume point (none was needed, a large transaction has survived a promotion, the log or the file is damaged, or a seed holds the log) the
decoder reads the WAL from the checkpoint to the end of the log twice: once to find the transactions that are still open, and once to stream only those.

**Crash and failover.** Transactions that a crash ended are aborted before any later commit. The decoder follows timeline switches
if the new primary has the checkpoint's WAL, for which relays keep slots on standbys. It starts at its resume point, and does not
stream a transaction again that the promotion has aborted.
