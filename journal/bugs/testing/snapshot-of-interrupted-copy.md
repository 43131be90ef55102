# The checker did not recognize an interrupted copy

**Found by** CI: `TestPromisesHoldUnderFaults/wal` violated P5 with a snapshot that the primary held for 20 s.

**Cause.** A replica was copying a table when a half-open partition hid its death from the primary, which ended the session after its idle timeout. P5 permits that.
The checker inferred a copy from a fault that loses data or from a rewrite. The workload has other causes, all of them [documented](../../../docs/bulk-jobs.md):

| Source | Jobs after which a replica copies a table |
|---|---|
| Both | A delete before a loaded table has its key, an update without a key, a type change during a load, and a `TRUNCATE` or DDL during a seed or a copy |
| pgoutput | Also `CREATE TABLE AS`, a load before the key, a rewrite, and a refresh of a materialized view |

Such a copy lasts about 0.5 s, so a partition rarely hits one. A partition aimed at the copy after `delete-during-load` reproduced the failure at the first attempt: 18 violations by the former rule, and none by the present one.

**Fix.** Each sample of the primary counts the advisory locks that admit copies. A snapshot counts as a copy's if the last sample of its first 10 s shows such a lock. It still needs a fault that has interrupted it.
The recorded age also grows no faster than the run's monotonic clock: the primary's wall clock jumps when a paused virtual machine resumes. That was found by reading.
A failed run prints the nodes' log lines around its first violation.

**Rejected.**
- Listing the jobs in the checker. Nearly every minute of a run has one, so that would excuse any snapshot during a fault.
- The replica's status. A replica can die between the start of a copy and the next sample, 100 ms later.
- Requiring the lock at the time of the violation. Its session is pinged at other times than the snapshot's, and can end 4 s earlier.

**A leak that reading found.** A relay loads the catalogs for the WAL decoder in a transaction of many round trips, which had no idle timeout.
A relay that was paused in it held back vacuum until it resumed. The primary now ends it after 30 s. A timeout of 10 s was rejected without a measurement: the relay indexes all catalog rows within that transaction.

**A second narrow rule.** A seed excused a stall only until the replica had recovered from its fault. Damage to a file that is rarely read can be found later: one run kept such damage to its end.
The seed that follows now begins a further episode, with the 60 s bound. No run had failed for this, and the reports of about 190 recorded histories did not change.

**A third.** In a run of 132 faults (seed 3928011797), all three relays lost their logs at once, so every replica had to seed. One served its last snapshot for 6.7 s until its turn came, as designed, and the checker added that to 5 s without a usable relay:
a stall of 11.7 s. The wait for a turn now counts as part of the seed, under the 60 s bound, but only while another replica is seeding: a second reader saw that the reason alone would hide a leaked turn. The same history then has no violation, and its longest judged stall is 4.9 s.

**Test.** The cases on snapshots and damage in `TestCheck`, `TestSnapshotAgeExcludesJumpOfWallClock` and `TestServerEndsAbandonedLoad`.
