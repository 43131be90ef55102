# Faults under the full load

## Problem

The [earlier campaigns](separate-machines.md) ran at 250 commits a second on 50,000 rows. Crash recovery, catch-up and copies were short there, so they said
little about P3. Someone who wrote none of the product made these runs.

## Method

| Question | Options | Chosen |
|---|---|---|
| How to check 40,000 bookings/s | Model each booking; or keep the modelled workload and run the benchmark's beside it | Beside it. A model would need every booking's position. Instead each client checks its answer, counts of the bookings tie the freight tables to the position that P4 judges, and checksums cover the end. |
| The commit order | `test_decoding`, which formats every row (not tried at this load); a parser of physical WAL, too similar to the product's; pgoutput with an empty publication | pgoutput, with 4 GB of decoding memory. It yields only messages and commits. At the full load it used half a core and 2.4 GB, and was 40 MB behind when sampled. |
| pgoutput, which cannot carry the load | Only a lower rate; or also a run that judges only safety | Both. `--overloaded` still prints every missed bound. Recoveries do not end in such a run, so the checks that a fault suspends (watchdog, held snapshots) see little. |

No bound changed, with one addition: a slot may retain the WAL of a rebill that was open 90 s earlier, since rebills took up to 116 s.
The first version counted a replica as recovered while a freight table was still being copied (512 refusals "without a fault" in seed 2109). Builds from 4ee41b3 on require a count of the bookings too.

## Runs

AMD EPYC virtual machines; every run is listed. **No run had a wrong or stale answer, a lost durable position, an unjustified seed or a failed write, and all that finished had equal checksums.**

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
3. **A relay read the open rebill's WAL twice after each reconnect.** A 12 s partition of the primary left replicas without a relay for 52 s more. Fixed by [resume points](relay-restart.md).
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
Each run was made once. [The runs at lower rates](separate-machines.md) of the same code, with real power loss, are recorded separately.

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
At 8,000 bookings/s, 2 of 37 hangs exceeded the bound with the checkpoint, and 4 of 19 without it. [A later change](hung-backend.md) removed most of these.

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
