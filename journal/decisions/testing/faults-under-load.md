# Faults under the full load

## Problem

The [earlier campaigns](../benchmarks/separate-machines.md) ran at 250 commits a second on 50,000 rows. Crash recovery, catch-up and copies were short there, so they said
little about P3. A model that wrote none of the product made these runs.

## Method

| Question | Options | Chosen |
|---|---|---|
| How to check 40,000 bookings/s | Model each booking; or keep the modelled workload and run the benchmark's beside it | Beside it. A model would need every booking's position. Instead each client checks its answer, counts of the bookings tie the freight tables to the position that P4 judges, and checksums cover the end. |
| The commit order | `test_decoding`, which formats every row (not tried at this load); a parser of physical WAL, too similar to the product's; pgoutput with an empty publication | pgoutput, with 4 GB of decoding memory. It yields only messages and commits. At the full load it used half a core and 2.4 GB, and was 40 MB behind when sampled. |
| pgoutput, which cannot carry the load | Only a lower rate; or also a run that judges only safety | Both. `--overloaded` still prints every missed bound. Recoveries do not end in such a run, so the checks that a fault suspends (watchdog, held snapshots) see little. |

No bound changed, with one addition: a slot may retain the WAL of a rebill that was open 90 s earlier, since rebills took up to 116 s.
The first version counted a replica as recovered while a freight table was still being copied (512 refusals "without a fault" in seed 2109). Builds from 4ee41b3 on require a count of the bookings too.

## Runs

AMD EPYC virtual machines; every run is listed here or in a later section. **No run had a wrong or stale answer, a lost durable position, an unjustified seed or a failed write, and all that finished had equal checksums.**

With 40,000 bookings/s offered and 5M-row rebills, without table rewrites:

| Seed | Build | Source | Machines | Bookings/s | Faults | Reads | Result |
|---|---|---|---|---|---|---|---|
| 2201 | aff2dac | wal | Separate, PostgreSQL 15 | 35,480 | 9 | 91,807 | **12 late recoveries**, of up to 12 min: findings 1 to 3, and a saturated network |
| 2001 | 85bfbb9 | wal | One of 32 cores, PostgreSQL 18 | 40,124 | 32 | 132,274 | **A recovery of 61.3 s**: 14 s of redo, then finding 1 |
| 2001 | 4ee41b3 | wal | The same | 40,059 | 68 | 158,810 | No violation; longest recovery 37 s. The primary's faults aborted three of five rebills, and the end of the run a fourth. |
| 2202 | 85bfbb9 | pgoutput | Separate, overloaded | 37,833 | 8 | 202,522 | No violation of safety. Lag reached minutes. |
| 2203 | b40934e | wal | Separate | | | | Abandoned unchecked: the relay lagged before any fault. Its link carried 32 MB/s, and the load writes 47 MB/s of WAL. |

With 1M-row rebills and PostgreSQL 15, on one 8-core machine (2 relays, 2 replicas, `--load 0.5`, all kinds but full disks) unless stated. Numbers in parentheses are findings.

| Seed | Build | Source | Bookings/s | Variant | Faults | Reads | Violations |
|---|---|---|---|---|---|---|---|
| 2101 | aff2dac | wal | 8,000 | Rewrites | 70 | 132,303 | 0 |
| 2102 | aff2dac | wal | 8,000 | | 98 | 162,160 | 0 |
| 2105 | aff2dac | wal | 8,000 | Rewrites | 74 | 161,525 | Stall of 10.3 s (6) |
| 2107 | 85bfbb9 | wal | 8,000 | Rewrites | 33 | 153,978 | 3 recoveries of up to 108 s; a snapshot held for 20 s (5) |
| 2108 | 85bfbb9 | wal | 8,000 | Backends, stores and crashes | 102 | 162,569 | Stall of 16.1 s (6) |
| 2109 | 85bfbb9 | wal | 8,000 | Disk faults on a tmpfs, 500,000 rows | 88 | 120,403 | 0 |
| 2111 | b40934e | wal | 8,000 | | 101 | 153,718 | Stall of 14.6 s (6) |
| 2115 | 4ee41b3 | wal | 8,000 | Rewrites | 79 | 148,001 | 0 |
| 2204 | 4ee41b3 | wal | 12,000 | Separate machines, real power loss | 16 | 151,917 | 0 |
| 2107 | cb18131 | wal | 8,000 | Rewrites; repeated after the fixes | 54 | 133,118 | 0 |
| 2116 | cb18131 | pgoutput | 2,500 | | 62 | 128,797 | Stall of 14.2 s (6) |
| 2117 | cb18131 | pgoutput | 2,500 | Rewrites | 63 | 115,245 | 0 |
| 2103 | aff2dac | pgoutput | 5,000 | | 69 | 164,848 | Recovery of 60.8 s (4) |
| 2104 | aff2dac | pgoutput | 5,000 | Rewrites | 50 | 176,985 | 0 |
| 2112 | b40934e | pgoutput | 5,000 | 2M rows | 55 | 156,615 | Stall of 21.9 s (6) |
| 2114 | 4ee41b3 | pgoutput | 5,000 | | 62 | 134,712 | A relay's recovery of 62.9 s (7) |
| 2113 | 4ee41b3 | pgoutput | 7,500 | | 42 | 65,391 | 4 recoveries of over 3 min (7) |
| 2110 | b40934e | pgoutput | 10,000 | | 8 | 16,711 | 2 recoveries of 160 s or more; slots over 15 s behind (7) |
| 2205 | 4ee41b3 | pgoutput | 10,000 | Separate machines, real power loss | 14 | 68,336 | 2 recoveries of 63 s (7) |
| 2106 | aff2dac | pgoutput | 20,000 | Overloaded | 22 | 115,782 | 0 |

## Findings

1. **One key change serialized a whole batch.** An update of a key that keeps a TOASTed value put all of a catch-up batch on one connection, in 46 of 54 samples. A replica then stayed 36 to 43 s behind
   with half of its machine idle. Neither workload shows this alone. Fixed in b40934e.
2. **A crash gave a 5M-row table fillfactor 10.** The crash reset the statistics, so the table seemed to have no live rows. It grew to 6.5 GB, against 2.1 GB on the other replica. Fixed in b40934e.
3. **A relay read the open rebill's WAL twice after each reconnect.** A 12 s partition of the primary left replicas without a relay for 52 s more. Fixed by [resume points](../relay/relay-restart.md).
   My first report blamed this for recoveries of minutes. Most of that time was the network: two relays shared 110 MB/s.
4. **A copy from the primary waits for the open rebill**, and DDL during that wait makes it start again. A 500-row table was unreadable for 42 s. A peer's change of a fillfactor also caused such a copy.
   Copies now come from a peer that has the table (5b4a10e); a rewrite that reaches every replica still waits.
5. **A lagging replica held a snapshot on the primary** while it waited to reach a table copy's position, with a timeout of 2 min. That violates P5. cb18131 limits the wait to 5 s.
6. **A hung backend of an open rebill exceeded the 10 s bound** ([still open in part](#the-repeat-after-the-last-fixes)). Nothing waited for that backend until the rebill committed. Then the watchdog's 5 s, 1 s of recovery timeout, the store's
   restart (3 to 8 s here, 16 s at the full load) and applying the rebill again all passed without a visible commit. At the full load one such stall took 22 s; an overlapping partition kept it from counting.
7. **pgoutput needs spare capacity to recover.** The relay stays `lagging` after its fault, because its walsender has little left to catch up with. On the 8-core machines the two walsenders also
   compete with everything else, so these rates are no limit of the source.
   Even at 2,500 bookings/s, up to 385 reads of a run were refused without a fault.

Not analysed: 106 reads of the second run of seed 2001 failed with the retryable `40001`, `could not import the published snapshot`, during faults.

## The repeat after the last fixes

A second tester, who also wrote none of the product, ran build 6ddd51d with new seeds: one machine of 32 cores, PostgreSQL 18, 2 relays, 3 replicas, 5M-row rebills, no table rewrites.
Each run was made once. [The runs at lower rates](../benchmarks/separate-machines.md) of the same code, with real power loss, are recorded separately.

| Seed | Source | Fault kinds | Bookings/s | Rebills committed | Faults | Reads | Steal time, mean (maximum) | Result |
|---|---|---|---|---|---|---|---|---|
| 3001 | wal | Kills, restarts, pauses, partitions, backends and `crash-after-*`; no kill or restart of the primary, so that rebills finish | 39,983 | 3 | 41 | 189,829 | 5% (12%) | **P3: a stall of 19.6 s.** Longest recovery 54.0 s |
| 3002 | wal | Kills, `backend-hang`, `crash-*`, `relay-partition`, `replica-empty-disk` | 39,983 | 3 | 51 | 148,633 | 1% (4%) | No violation. Longest recovery 57.8 s; 3 seeds |
| 3003 | pgoutput, overloaded | Kills, restarts, pauses, partitions, backends and `crash-after-*`; no fault of the primary was drawn | 39,974 | 2 | 20 | 353,275 | 6% (13%) | No violation of safety. Not judged: 5 recoveries of 323 to 409 s, and 41 samples of a slot over 15 s behind |

All checksums were equal. No run reached the fourth rebill's rollback.

### Hung backends

Of the five hangs, three stopped a backend that was idle in a transaction, and the watchdog never had to act. The other two stopped an `UPDATE`:

| Seed | Backend | Watchdog's checkpoint | Redo | Stall |
|---|---|---|---|---|
| 3001 | A batch's lane | Not finished at the kill, about 4.7 s after its request | 787 MB in 8.6 s | 19.6 s |
| 3002 | Not a lane: batches kept committing until the watchdog fired | Wrote 764 MB in about 1 s | 166 MB in 1.3 s | 8.2 s, with a second kill during the recovery |

So the checkpoint helps, but not always. The store does not log checkpoints, so it is not known whether the first one was slow or waited for a lock of the stopped backend.
At 8,000 bookings/s, 2 of 37 hangs exceeded the bound with the checkpoint, and 4 of 19 without it. [A later change](../store/hung-backend.md) removed most of these.

I expected the checkpoint to postpone detection, because the watchdog leaves out periods in which a process of the store waits for the disk. It fired after 5.7 and 5.8 s.

### Checked by script, not by the checker

- Every failed read had `72000`, `57P03`, `57P01`, `55000` or `40001`, or a broken connection after a fault of its own replica.
- All 17 errors `40001` named a schema change or `TRUNCATE`, and the workload had run one during that read or just before it. Row changes cancelled no reader.
- With the wal source, no client of the benchmark was refused outside a fault or its recovery.
- `could not import the published snapshot` did not occur. The rerun of seed 2303 had 296 errors `40001`, whose messages were not analysed.

### Review of the checker and of apply

The checker's changes since 2abaa2e weaken no promise. A slot has to retain an open transaction's WAL, so the allowance for a rebill is correct, and it ends 90 s after that rebill. Three gaps remain:

- The rule on retained WAL needs relays without a fault for the whole period, which the allowance lengthens. It judged no sample of seeds 3001 and 3002.
  By script, a slot kept WAL for at most 93 s and 9 s longer than an open rebill required, relays' faults included.
- A hang is not judged if a fault of any relay overlaps it, even of a relay that the replica does not use.
- A killed store or backend counts as a crash, so its stall (up to 19.7 s here) is held only to the 60 s bound.

Reading the slices, their dependency test, the range set, the session's planner settings, the fillfactors and the watchdog of workers found no defect.

### The first two gaps, closed

- Each slot is judged by the faults of its own relay only, and from 20 s after that relay's recovery instead of 90 s or more. PostgreSQL needs one running-transactions record, written every 15 s, to move `restart_lsn`. The report counts the judged samples: 145 of 748 in a run of 196 s with 17 faults of relays (seed 4101, 8,000 bookings/s), whose first 90 s cannot be judged.
- A relay's fault permits a stall or the watchdog only on a replica that was connected to that relay last before the fault, or at some time until the relay's recovery. The other rules keep the wider episodes, since dropping a fault there would also drop the check of its recovery.
- **One allowance was added.** Two runs without a fault of a relay reported a slot that retained 90.2 s of WAL at the end of a rebill of 87 to 89 s. A slot starts a few seconds before its oldest open transaction, and the 30 s for that
  applied only to a rebill that had been open for 90 s. They now also apply to one that began 60 to 90 s earlier and was still open 20 s earlier. Without such a rebill the bound is unchanged.

## The repeat with segments

A third tester, who wrote none of the checked code, ran one machine of 32 cores with PostgreSQL 18.6, 2 relays, 3 replicas, 5M-row rebills and default settings.
Every run achieved at least 39,970 bookings/s, with under 1% of mean steal time. [The runs with power loss](power-loss.md#with-prepared-segments) were made at the same time.

```sh
slipstream-lab chaos --full-load --replicas 3 --faults 200 --warm-up 25s --seed SEED --source SOURCE --kinds KINDS --max-duration DURATION
```

| Seed | Build | Source | Kinds | Duration | Faults | Reads | Result |
|---|---|---|---|---|---|---|---|
| 7001 | 6cde7a1 | wal | `*-kill,*-restart,*-pause,*-partition,backend-hang,crash-*` | 6 min | 78 | 187,771 | No violation. Longest recovery 25.1 s |
| 7002 | 6cde7a1 | pgoutput, overloaded | The same; no hang was drawn | 3 min | 23 | 373,715 | No violation of safety. Not judged: 7 recoveries of 359 to 483 s, and 57 samples of a slot over 15 s behind |
| 7003 | 6cde7a1 | wal | `backend-hang` four times, `store-kill,crash-after-early-inserts` | 6.5 min | 46 | 207,947 | **P3: a recovery of 62.3 s** |
| 7004 | 6cde7a1 | wal | `replica-kill,store-kill,backend-hang,backend-kill,crash-after-*,relay-kill,relay-partition,replica-empty-disk,relay-empty-disk` | 6.5 min | 32 | 241,108 | **P3: recoveries of 69.6, 91.7 and 95.8 s. P5: 5 samples of a snapshot held for 10 to 12 s** |
| 7003 | da90f3f | wal | As before, after the fix | 6.5 min | 77 | 195,665 | No violation. Longest recovery 27.4 s |
| 7006 | da90f3f | wal | As 7001 | 5 min | 83 | 153,484 | No violation. Longest recovery 26.1 s. No kill or restart of the primary was drawn. |

Only 7004 had table rewrites. **No answer was wrong or stale, no durable position was lost, and all final checksums were equal.** `crash-after-early-inserts` ran for the first time, and reached its point 20 times.
The hangs of the two runs of seed 7003 left 24 and 61 streams with kept segments. No hang fell into the last 3 s of a rebill, so these runs say nothing new about the stall near a commit.

### A crash cost a hot table its fillfactor

In the first run of seed 7003, a replica's store was killed 35 s into a rebill. After 6 s of restart and 30 s of catching up, it stayed 2 to 3 s behind until the rebill committed.
Another replica fell as far behind, 80 s after its last fault. The checker does not judge that; it shows as 434 refused reads "without a fault".

I first suspected the savepoints of the 16 workers that a restart gives an open stream. They had at most 112 subtransaction ids and no overflow when sampled, and `XidInMVCCSnapshot` was not among the top 20 symbols of a profile.
Sampling the stores of run 7004 instead showed `freight.customer` with fillfactor 49 on one replica, where about 62% of updates were heap-only, and with 10 and 91% on the others.
A crash resets the count of updates. While it passed from half the row count to the row count, `AdaptTables` raised the fillfactor, and a table of over 64 MB never got 10 back. Within 5 minutes that had hit all three replicas.

da90f3f fixes it, with a test that the tester wrote and the code's author reviewed. On the same schedule all 54 samples had fillfactor 10, and 77 faults fitted into the time of 46.
The first run's stores were deleted before I looked, so its cause is inferred from this comparison of one run each. The sampling and a build ran beside run 7004, and the sampling also beside the second run of 7003.

The second run still refused 314 reads "without a fault". Replicas that had restarted about 13 s before a rebill's commit were fresh in between, and stale again for 5 to 8 s at that commit.
Run 7006 had 386 such refusals. There, replicas refused reads for up to 15 s from a commit that followed their own faults within seconds.

### Empty disks wait for the rebill

[Fixed later](../seeding/lost-disk.md). All violations of seed 7004 follow from waiting for the primary's open write transactions:

- A relay with an empty disk starts a new log, and waited 69 and 91 s in two of three cases. Replicas used the other relay.
- A replica lost its disk while both peers were restarting, so it chose the primary. It waited 53 s, although the peers were back within seconds, then copied for 21 s and caught up for 16 s. Trying the peers again during the wait would avoid that.
- P5 permits a copy's snapshot, but the checker does so only for 60 s after the fault, and this copy began after 58 s.

### Review of tests and of segments

| Change | Verdict |
|---|---|
| 0e0b218, more retained WAL around a rebill | Correct. It adds at most 30 s, only for a rebill that began 60 to 90 s earlier and was open 20 s earlier. By script, in the runs of seed 7003 no slot kept more than 7.5 s of WAL beyond what a rebill required that was open or had ended within 20 s. |
| 1cf79d4, slots and stalls by relay | Stricter. |
| 44f922a, a7b3aa9, shared pacing and ptrace stop; 874be23, a crash point | No bound changed. |
| 12f60fd, 6094a14, ddbc9ee | The same assertions. They correct a precondition, run without ICU where it is missing, and make room for 64 MB WAL segments. |
| Existing tests of `schema` and `apply` since 35475c8 | As strict or stricter. The foreign key summary now leaves out Slipstream's own schema, which has a key of its own. |

Reading the segments found no counterexample to P1, P2, P4 or P5. It found two to P3, which 6cde7a1 fixes: a kept chunk could wait for a position that only the previous log had,
and a lower `--max-workers` could leave more prepared transactions than crash recovery accepts.

### Promises that these runs do not check

| Promise | Test |
|---|---|
| Histories are never mixed after a failover; a restored primary is refused | `test/faults` |
| Rolling restarts behind HAProxy, `verify`, `resync`, a default staleness, seeds from peers | `test/operations` |
| Table subsets, replica-only indexes, revocations, direct writes to catalogs | `test/schema` |
| Readers never see half of a schema change; the maximum snapshot age | `internal/gateway` |
| A damaged store is detected | `internal/replica`, and the disk faults of earlier builds below |
| `max_staleness = 0`, long readers and relays behind relays, during faults | None in the fault runs |

## The repeat with lost disks and deferred changes

A fourth tester, who wrote none of the checked code, used the same machine and command. Build 3104031 is d45e30f with the fix of the bulk load below. Each run was made once.
Every run at the full load achieved at least 39,960 bookings/s. Mean steal time was at most 3.3%.

| Seed | Build | Source | Kinds | Duration | Faults | Reads | Result |
|---|---|---|---|---|---|---|---|
| 8001 | d45e30f | wal, with rewrites | `replica-kill,store-kill,relay-kill,*-partition,crash-after-*`, and both `*-empty-disk` twice | 6 min | 59 | 174,552 | No violation. Longest recovery 51.5 s |
| 8002 | d45e30f | wal | `backend-hang` four times, `store-kill` twice, `crash-*` | 6.5 min | 69 | 169,959 | No violation. Longest recovery 23.6 s; 16 hangs with stalls of up to 6.1 s |
| 8003 | d45e30f | pgoutput, overloaded | `*-kill,*-restart,*-pause,*-partition,backend-hang,crash-after-*` | 2 min | 6 | 165,711 | No violation of safety. A kill of the primary aborted the rebill and took 42 s, so the run shows little. Recoveries of up to 124 s |
| 8008 | 3104031 | pgoutput, overloaded | Kills and partitions of replicas and relays, `store-kill,relay-restart,replica-pause,backend-hang,crash-after-*` | 2.3 min | 17 | 241,441 | No violation of safety. Not judged: recoveries of 209 to 294 s, and a relay that still lagged at the end |
| 8009 | 3104031 | wal, with rewrites | As 8003, and `*-empty-disk,relay-lost-slot` | 5.75 min | 54 | 189,741 | **P3: a relay's recovery of 106.4 s. P5: 149 samples of one slot** |

Four runs of the small load ran side by side on 3104031, with `chaos --faults 150 --max-duration 6m --tmpfs`. Each drew all 32 kinds, and no recovery took 5 s.

| Seed | Source | PostgreSQL | Faults | Reads | Violations |
|---|---|---|---|---|---|
| 8004 | wal | 18 | 148 | 19,480 | 0 |
| 8005 | pgoutput | 18 | 122 | 19,339 | **P5: 32 samples of one snapshot** |
| 8006 | wal | 15 | 139 | 20,776 | 0 |
| 8007 | pgoutput | 15 | 176 | 19,378 | 0 |

**No answer was wrong or stale, no durable position was lost, and all final checksums were equal.** [The run with power loss](power-loss.md#with-segments-by-default) was made at the same time.

- Of the 6 seeds of run 8001, one finished from a peer. The slowest lost 20 s because its peer twice cancelled the copy, as in [the earlier run](../seeding/lost-disk.md#evidence).
- Run 8002 refused 553 reads "without a fault". Replicas that had restarted shortly before a rebill's commit were fresh in between, and stale again for 6 to 9 s. Segments by default did not remove that.
- Not analysed: 12 reads of the small load failed with the retryable `40001` because the snapshot to import did not exist.

### A rebill right after a restart of the primary

[Fixed later](../relay/switchover.md#a-long-transaction-right-after-a-restart). In run 8009 a kill of the primary aborted a rebill, and crash recovery ended 67 s later. Two seconds after that a relay lost its slot, and then the primary was restarted. A rebill of 94 s began as it came back.

- **P3.** That relay copied the other's slot, logged `cannot replay the open transactions`, with the restart as the reason, and waited for the rebill. Its horizon must follow the restart and precede the rebill, and it had none.
  A shutdown checkpoint without prepared transactions might serve as one. That was not tried.
- **P5.** The other relay streamed, but its slot stayed near the start of the aborted rebill until the new one committed. It resumed twice from the same checkpoint.
  My reading, not reproduced: it saved no checkpoint in the 3 s between the two faults, and the next one had to wait for the new rebill's end.

### A snapshot during authentication

In run 8005 a half-open partition began while a relay was connecting. The backend kept an `xmin` until `authentication_timeout` ended it after 60 s, and the checker counts every backend that is not its own.
I first took that for a hold on vacuum. But the backend belongs to no database yet: beside such a connection, `VACUUM` removed all dead rows of a user table on PostgreSQL 15 and 18.
Only 18 lists it in `pg_stat_activity`. The rule was not changed, so it can fire again.

### Review and reproductions

| Change since dee4a1f | Check | Result |
|---|---|---|
| Bulk loads | 8 migrations with partitions, keyless tables, savepoints and five kinds of index; then `amcheck` and the flags in `pg_index` | **A stall without a fault, fixed in 3104031.** `REINDEX` of the invalid index set `indcheckxmin` after one heap-only update, so the planner ignored the key's index. A later update of 3,000 rows took 37.4 s beside an open stream, and now takes 0.08 s. |
| Relays without a log, snapshots without a slot | Three writers with transactions of several seconds, savepoints, upserts, TOAST and `PREPARE`; 28 times, one or both relays or both replicas lost their disks; both sources | No wrong answer in 680 reads of digests, and equal tables |
| Deferred changes | The same load with `--segment-rows 6000` and 75 kills and crashes | No wrong answer in 1,065 reads, and equal tables. 15 restarts applied deferred changes. `chaos` has no kind for the crash point `before-deferred-commit`. |
| Locks of schema capture | 13 changes of types and tables inside prepared, serializable, read-only and procedural transactions | Capture failed no statement. On PostgreSQL 15, a rename of a label inside `CREATE MATERIALIZED VIEW` makes replicas seed again. |
| pgoutput's rule for decoding again; the pace check | Read only | No counterexample found |
| Tests | The changes of `test/{faults,apply}`, and of the stress, copy, seed and decoder recovery tests | The checker and `chaos` are unchanged. Tests of a slot's advance now force a checkpoint, which matches the documented longer retention. No other assertion became weaker. |

The two stress tests ran on the branch of deferred changes shortly before it became d45e30f.

### After the last fix

The rule for [keys that cannot be hashed](../apply/stream-segments.md#keys-that-cannot-be-hashed) came after these runs. Its author ran seed 8010 on f435b44 (wal, full load, 4 minutes of kills, hangs and crash points):
60 faults, 123,702 checked reads, no violation, and a longest recovery of 15 s. The benchmark's tables have no such keys, so that shows only that the other paths still work.

## Figures of earlier builds

These runs predate segments, and most of them predate early inserts.

All times are the worst observed, in seconds, with PostgreSQL 15 on AMD EPYC virtual machines whose speed can vary by a factor of 2.
Except [with bookings and rebills](#with-bookings-and-rebills), the database is small (about 50,000 rows), so seeds and crash recovery are short.

- **Detection:** from the fault until the status of a node that it affects shows it. A dash means that none did, as for a node that is down.
- **Stall:** the longest time without progress on a replica, including the fault's own duration.
- **Recovery:** from the end of the fault until a replica answers a read of every table with lag under 2 s, or a relay has caught up. It includes
  copying a table that the workload has rewritten meanwhile.
- **Overlapped:** recovery when the fault was the last of several to end. The other three columns are for faults that overlapped no other.

### On one machine

`slipstream-lab chaos`, 68 runs on 6 or 8 cores with each relay and replica on a tmpfs: **9,479 faults (4,783 on the wal source, 4,696 on pgoutput),
1,344,645 checked reads and one violation**, the `backend-hang` stall of 11.5 s. The watchdog never fired without a fault. Most runs had the default node counts
and faults of up to 15 s. Eleven had a single relay, where a relay's fault stops every replica.

This table and the next are from [builds](../benchmarks/separate-machines.md) that did not commit batches as slices. With slices, one run on each source (254 faults, 33,713 checked reads) had no violation.

| Fault | Count | Detection | Stall | Recovery | Overlapped |
|---|---|---|---|---|---|
| `backend-hang` | 267 | 4.3 | 11.5 | 8.7 | 31.9 |
| `backend-kill` | 443 | 0.6 | 2.9 | 7.9 | 11.1 |
| `backend-pause` | 261 | 2.5 | 4.6 | 3.1 | 23.0 |
| `crash-after-commit-prepared` | 253 | 0.1 | 1.2 | 5.9 | 4.8 |
| `crash-after-decision` | 256 | 0.1 | 1.1 | 5.9 | 3.8 |
| `crash-after-prepare` | 254 | 0.1 | 1.2 | 6.9 | 1.3 |
| `crash-before-prepare` | 251 | 0.1 | 1.0 | 6.5 | 5.1 |
| `crash-before-publish` | 257 | 0.1 | 1.6 | 5.9 | 3.6 |
| `crash-mid-spill` | 126 | 0.1 | 1.4 | 17.5 | 1.9 |
| `primary-kill` | 125 | 2.2 | 10.7 | 5.5 | 7.3 |
| `primary-partition` | 173 | 2.1 | 12.8 | 26.2 | 32.7 |
| `primary-pause` | 128 | 2.1 | 12.1 | 9.4 | 9.0 |
| `primary-restart` | 124 | 2.1 | 1.9 | 19.9 | 7.8 |
| `relay-damaged-disk` | 177 | 0.2 | 12.8 | 13.1 | 2.6 |
| `relay-empty-disk` | 184 | 0.3 | 8.9 | 9.1 | 9.2 |
| `relay-full-disk` | 253 | 0.3 | 1.3 | 5.6 | 18.2 |
| `relay-kill` | 272 | 1.1 | 12.1 | 8.6 | 7.8 |
| `relay-lost-slot` | 202 | 1.1 | 11.9 | 13.9 | 18.8 |
| `relay-old-disk` | 180 | 2.9 | 9.5 | 9.7 | 23.2 |
| `relay-partition` | 281 | 2.1 | 14.6 | 5.7 | 37.6 |
| `relay-pause` | 259 | 2.1 | 10.4 | 5.4 | 10.9 |
| `relay-restart` | 265 | 0.2 | 0.8 | 3.8 | 8.5 |
| `replica-damaged-disk` | 410 | 0.1 | 6.3 | 8.3 | 6.5 |
| `replica-empty-disk` | 307 | - | 12.2 | 14.1 | 6.9 |
| `replica-full-disk` | 469 | 5.7 | 16.3 | 17.3 | 15.8 |
| `replica-kill` | 611 | 0.1 | 15.2 | 14.7 | 12.9 |
| `replica-old-disk` | 261 | - | 8.1 | 7.4 | 18.6 |
| `replica-partition` | 513 | 2.1 | 19.2 | 5.6 | 11.6 |
| `replica-pause` | 511 | 2.0 | 18.8 | 12.5 | 28.0 |
| `replica-restart` | 499 | 0.6 | 1.6 | 6.4 | 14.0 |
| `store-kill` | 486 | 1.2 | 2.9 | 9.9 | 8.5 |
| `store-pause` | 421 | 1.6 | 2.4 | 7.6 | 27.5 |

`backend-pause` is SIGSTOP on one store backend, and `backend-hang` a ptrace stop that SIGCONT does not end. Both last for up to 14 s, so their
stall is the figure that the 10 s bound applies to. `crash-*` kills a replica at that step of its commit. Partitions drop all traffic, and half of
them leave connections half-open. Damaged disks have overwritten, truncated or removed table, catalog, WAL, control or log files.

### On separate machines

`slipstream-lab chaos observe --load 2` against a primary, 2 relays and 3 replicas on machines of 2 to 4 cores. In some runs their clocks were hours
apart and were stepped during partitions. Power loss drops unsynced writes, and twice hit all nodes at once. Partitions last for up to 70 s. A deployment on each
source ran on the same machines, so each of the 232 node faults counts twice: **206,756 checked reads, no violation, no seed and no watchdog resolution.**

| Fault | Count | Detection | Stall | Recovery | Overlapped |
|---|---|---|---|---|---|
| `primary-partition` | 18 | 2.2 | 70.6 | 41.8 | 20.9 |
| `primary-power-loss` | 20 | 2.2 | 5.1 | 3.8 | 7.4 |
| `relay-partition` | 38 | 2.2 | 1.5 | 7.3 | 8.0 |
| `relay-pause` | 4 | - | - | 5.6 | 8.6 |
| `relay-power-loss` | 132 | 0.9 | 0.8 | 8.2 | 14.3 |
| `replica-partition` | 10 | 2.2 | 70.4 | 15.9 | 9.2 |
| `replica-pause` | 2 | - | 8.1 | 3.4 | - |
| `replica-power-loss` | 240 | - | 6.0 | 17.1 | 5.1 |

### With bookings and rebills

`--full-load`, 11 runs with **680 faults and 2,046,889 checked reads. No answer was wrong or stale, no durable position was lost, no write failed, and all final checksums were equal.**
Every violation was a stall from a hung backend, with builds that took 5 s to detect one; [Hung backends](#hung-backends-before-segments) has later figures. The sections above have each run, and those of earlier builds.

| Source | Bookings/s | Rebill | Machines | Faults | P3 |
|---|---|---|---|---|---|
| wal | 40,000 | 5M rows | One of 32 cores, PostgreSQL 18 | 92 | **A stall of 19.6 s**, from 1 of 4 hung backends. The longest recovery took 58 s. Seeds took up to 17 s. |
| pgoutput | 40,000 | 5M rows | The same | 20 | Not judged: recoveries took up to 409 s, and ended only after the load. |
| wal | 8,000 | 1M rows | One of 8 cores | 134, all of backends | **Stalls of 10.1 and 14.5 s**, from 2 of 37 hung backends |
| wal* | 8,000 | 1M rows | The same | 68, all of backends | **Four stalls of 10.7 to 25.2 s**, from 19 hung backends |
| wal* | 8,000 | 1M rows or fewer | The same | 253 | Held, also with disk faults and table rewrites |
| wal* | 12,000 | 1M rows | Separate, real power loss | 40 | Held; the longest recovery took 45 s. |
| pgoutput* | 2,500 | 1M rows | One of 8 cores | 73 | Held |

\* Without the checkpoint that the watchdog starts when a backend seems hung.

The runs at 40,000 bookings/s had no table rewrite and no crash or restart of the primary, and an empty disk was their only disk fault.
Each of their failed reads had a [documented SQLSTATE](../../../docs/reading.md#errors), or lost its connection to a fault of that replica. Row changes cancelled no reader.

### Hung backends before segments

| Bookings/s | Rebill | Replica's machine | `max_wal_size` | Hangs | Over 10 s, all [near a rebill's commit](../../../docs/guarantees.md#limits) | Longest other stall | Longest recovery |
|---|---|---|---|---|---|---|---|
| 40,000 | 5M rows | 32 cores, shared with the primary | 640MB, 768MB | 32 | 1, of 22.8 s | 8.9 s | 24 s |
| 40,000 | 5M rows | 8 cores; hangs aimed at the end of a checkpoint interval | 640MB | 136 | 2, of 11.1 and 16.4 s | 9.4 s | 22 s |
| 8,000 | 1M rows | 8 cores, shared with 4 other nodes | 640MB, 1536MB | 84 | 0 | 5.6 s | 7 s |

The first and last rows are `chaos --full-load` with `--kinds backend-hang` and `'backend-*'`. PostgreSQL is 18, and 15 in the last row.
[The runs with segments](../apply/stream-segments.md#runs) came later.

## Limits that the runs have shown

- **Only a crash of the store removes a hung backend.** The work that was not saved is then applied again. That is usually one worker's part.
  It is all of the transaction if the hung process blocks every worker, or if the transaction then writes over a quarter of its saved rows again. A restarted replica applies the unsaved part of the open transactions again.
  If such a transaction commits first, its large tables are unreadable until they have caught up, which took up to 28 s after a hang.
- The store's restart depends on the WAL since its last checkpoint, which the replica keeps near 4 s of redo. Setting `max_wal_size` or `checkpoint_timeout` removes that bound.
  **On a disk too slow for those checkpoints, P3's 10 s do not hold, and its 60 s may not:** at 125 MiB/s and 15,000 random updates a second of an indexed column, the replay after a crash took 14 s, and the replica was fresh after 30 s. At 20,000 that has taken 73 s.
- A process that hangs during a crash recovery makes the store repeat its redo. The two faults together stalled a replica for 10.9 s.
- A hang that the kernel does not show as a stop, a trace or a freeze takes 6 s instead of 1 s to resolve, so it can exceed the bound under load. In a seed, a table copy or a background process that nothing waits for, it is not detected. A process that waits for a dead disk is never restarted.
- A relay whose walsender is stopped on the primary waits for it, because that process keeps the slot. Replicas then use another relay, or refuse reads.
- The 60 s bound needs spare capacity to catch up with, in the replica, the network and, on pgoutput, the walsender.
  On a machine whose host took a third of its CPU time, the primary reached 35,000 of 40,000 bookings/s, and **a recovery from a hang took 102 s**.
  On 8 cores, pgoutput missed it in some runs at 5,000 bookings/s, and in all from 7,500.
- **On pgoutput, a savepoint rollback that overlaps another session's DDL can delay every replica, without any fault.** The relays decode each open transaction again
  if the transaction is large enough to be streamed, and then writes a table or type that the DDL changed, or has DDL of its own. They also do so if that DDL created or published a table,
  and some such transactions that run DDL after the rollback are decoded again without any concurrent DDL.
  With a 1M-row rebill open, that made replicas refuse reads for 28 s, and a slot's confirmed position fell up to 24 s behind.
- **On pgoutput, a transaction that writes faster than one walsender decodes makes replicas stale.** With 2,500 bookings/s and 1M-row rebills of 11 to 22 s, the lag exceeded 2 s during five rebills of six, and reached 8 s.
- If PostgreSQL itself cannot decode a transaction, replicas on pgoutput copy the tables that it wrote. They seed again if the relay cannot read the WAL, or if an error other than `unexpected duplicate for tablespace` and `invalid ordering of speculative insertion changes` precedes the transaction's first published row.

- **After the loss of a disk, recovery can exceed the 60 s bound in three ways.**
  - A seed takes as long as its data requires: 27 s for 3.9 GB at 40,000 bookings/s, and then the catch-up. A schema change or `TRUNCATE` during a seed from a peer starts it over; after two such failures it uses the primary.
    With both failures, two replicas that seeded 4 GB at once at the full load **recovered after 80 s**.
  - A relay reads the open transactions' WAL again: up to 29 s with 5M-row rebills. On pgoutput that was not measured under load.
  - A relay, or a copy without a peer, still waits for some open transactions, such as those with DDL.
    A seed also waits for the writer of a table with an enum or composite column, and a table copy for that table's writers.
