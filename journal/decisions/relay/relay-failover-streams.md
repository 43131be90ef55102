# Keeping open streams across a change of log

## Problem
A replica that fails over, or whose relay restarts, gets a Reset. It rolled back every open stream and applied it again
from the first chunk. Late in a large transaction the commit then waited for all that work, and reads were refused. A relay
failure may refuse reads for 3 s at most.

## Options
Only the chosen one was built.

| Option | Verdict |
|---|---|
| Skip the replayed chunks by index | Wrong: chunk boundaries, indexes and withheld or rolled-back ranges differ between relays. |
| Compare the surviving changes' bytes, and void the rest at the first difference | Loses everything after the first savepoint rollback, because a relay replays rolled-back ranges too, followed by their rollback record. |
| Queue the replay as a second stream, and compare the two | Correct, but spills the transaction twice. |
| Compare bytes; append differing changes to the same queue, keep the workers from them, and resume if the log rolls them back | Chosen (`internal/apply/replay.go`). Workers, savepoints and voided ranges work as before, on the stream's own indexes, to which a map translates the log's. |

The comparison ends when no retained change is left, at the commit, or when the differing changes are as many as the retained
ones that could still match. No record marks the end of a replay, so a candidate without a chunk is dropped 30 s after the first
commit that follows the Reset. Until then it takes no new lock and yields those that committed work needs, but keeps its workers.

## Wrong guess
The first version voided whatever a replayed rollback covered, and passed every model test. In the benchmark it kept 500,000
changes and voided 294,894. The rebill runs a statement, rolls it back and runs it again, with the same bytes. The replayed first
attempt matched the retained retry, and its rollback voided that. Now the rollback of a suffix makes its matched changes unmatched again,
and the model primary retries statements too.

## Measurements
`slipstream-lab bench kill-relay --rate 5000 --replicas 1`, WAL decoder, kill at 80% of the rebill. These are provisional single runs on
8 shared cores, at a load average of 35 to 118 on 32 cores. The checksums matched in each.

| Version | Rows | Relays | Changes kept / voided | Maximum lag | Longest refusal |
|---|---|---|---|---|---|
| Roll back at a Reset | 1M | 2 | 0 / all | 6.6 s | 4.65 s |
| First version | 1M | 2 | 500,000 / 294,894 | 1.5 s | none |
| Final | 1M | 2 | 790,816 / 0 | 0.56 s | none |
| Final | 2.5M | 2 | 1,987,280 / 0 | 1.6 s | none |
| Final | 1M | 1 | 794,912 / 0 | 10.9 s | 8.87 s |

The last row misses the goal although all work was kept. The only relay accepted the replica 6.7 s after the kill: 1 s until its
restart, and 5.6 s until its source had reached the replica's position again. The remaining 4 s of lag were not analyzed.
5M rows and pgoutput were not measured. [Resume points](relay-restart.md) later removed that delay.

## Planted defects
The seeded test rewrites the log as other relays could have logged it and changes relays at random points. It passed 6,000 seeds.
The defects were planted in the first version.

| Defect | Failing tests | Failing seeds of 150 |
|---|---|---|
| Unmatched changes are not voided | `TestReplayCommitsOnlyReplayedChanges` | 27 |
| A rollback's indexes are not translated | that one, and `TestReplayAppliesNoRowTwice` | 29 |
| Voided changes can match | `TestReplayAppliesNoRowTwice` | 1 |
| The comparison ends at the first difference | `TestReplayAppliesNoRowTwice` | 0 |
| Workers are not held | that one, and `TestCandidateWithoutReplayIsDropped` | 0 |
| Matching continues after a surviving difference | none at first, so `TestReplayKeepsOrderOfChanges` was added | 0 |

The Spin model does not include candidates.

## Cases that still repeat work
- A rollback that the old log had, but that the new one sends only at the commit, ends the match at its range.
- Sources that encode a change differently match only up to that change.
- A replayed rolled-back range that is longer than the retained changes from it on ends the comparison.
