# An independent check after the rewrite of apply

## Problem

Since d656498, stream apply, the commit protocol, shadow tables, the store in memory, checkpoints, scoped barriers and switchovers were written or rewritten. A tester who wrote none of it
compared the promises of the README and `docs/` with what `chaos` checked. That release had passed ten runs with 870 faults and 1,123,430 reads, apart from the misses in
[faults-under-load.md](faults-under-load.md) and a hang of 11.1 s in [stream-segments.md](../apply/stream-segments.md#faults). But none of those runs could have shown a defect in the first column:

| Promise | Check that was added |
|---|---|
| A bulk job with DDL is never visible in part, and its table is never empty or missing | 17 kinds of job and random combinations with savepoints, all in the exact model. Readers take cheap samples or scan whole tables. `42P01`, `42703` and `42883` violate P1. |
| Definitions and materialized views keep commit order | A view and a function return a constant that the model knows; a materialized view is modelled as a copy. |
| DDL ends only the readers that it affects | Without a fault, any error but `72000` on tables without DDL is a violation. |
| A switchover needs no seed; a failover never mixes histories | A standby, and one oracle for each timeline |
| Following relays | Half of the replicas can list only such relays. |
| The previous release's directories open without a seed | An upgrade under load, after a stop, a kill or each of its nine crash points |
| P3 covers start-up and recovery | The stall bound now runs from the end of a fault. A process can hang during a start, or just before a rebill's commit. |
| A table that catches up alone becomes readable | Outages of large tables are measured, and bounded by 60 s. |
| `max_staleness = 0`; moves between media | A further demand; a full tmpfs, and restarts with the other medium |

Access rules, settings, table subsets and long readers still have only their own tests, without random faults.

## Options

- **Jobs under invariants or under the model.** Invariants, as for the rebills, miss a table that is whole but belongs to another position. The model costs seconds for each job of millions of rows, so it is used at every size.
- **The oracle across a promotion.** A logical slot does not survive one on all versions. So writers reach the primary through a symbolic link, which moves only when the new primary has its own slot.
  For a failover the old primary is first cut off, and is killed when the oracle has every commit that a node or the standby can have.
- **Which timeline a read shows.** LSNs are ambiguous after the fork, so the content decides. A read that matches neither violates P1.
- **Progress after a crash.** Applying lost commits again counts as progress after an injected crash. My first version also counted it after a hang, which would have shortened the hangs' figures against the release's.

## The checks can fail

Each has a synthetic history in `internal/lab/checker` that violates only it. With real processes:

- d656498 got 8 violations in 89 s: readers of unrelated tables ended with `40001`, and hangs during a start stalled it for 14.5 s.
- A build without change guards and without the gateway's check of changed names returned a view's and a function's later definition.

## What it found

No run of an unmodified build returned a wrong or stale answer, or lost a durable position. The first dozen runs found nothing. Defects 1 to 5 needed no injected crash of the new build: they came from combinations of load.

| | Defect | Cause | Outcome |
|---|---|---|---|
| 1 | `ADD COLUMN` made every replica seed, on PostgreSQL 15.20. | The store got the primary's `attoptions`, which hold an LSN in `pg_attver`. | Fixed independently at the same time |
| 2 | An `UPDATE` failed on the primary, or every replica seeded. | A rebill that had created a table held the publication's lock, so a table that lost its key stayed published. | 8b69afd; a limit remains without a superuser |
| 3 | Apply stalled for 105 s on 46,000 changes, and the watchdog did not fire. | With `reltuples = 0` and some pages, the planner scans the whole index as the outer side: 13 to 19 s for 4,096 rows, against 21 to 31 ms with `= ANY (ARRAY[key])`. The plan was reproduced in `psql`, not captured in the run. | 1e053d3 |
| 4 | A crashed store of d656498 seeded. | Undoing early inserts called a function that only the migration installs. An earlier build had passed. | 7ad6806 |
| 5 | Replacing a view during the first relay's upgrade made every replica seed, in 4 of 16 runs with such DDL. | The audit required a version of rows that the old functions had described. | 27ce653; 0 of 15 runs since |
| 6 | One reader got `40P01`. | A deadlock, during which apply waited for about 1 s. Its cycle was not logged. | 6caf1d7 reports `40001` |
| 7 | A kill and then a hung checkpointer stalled a replica for 10.9 s. | Redo of 3.9 s began again. | Open |
| 8 | A recovery from a hang took 102 s. | The host took 32% of the machine's CPU time. Whether that was the only cause is not known. | Open |
| 9 | On pgoutput, `status` can list a promoted host as a ready standby. | After advancing a logical slot, a relay sleeps for 5 to 30 s. This is inferred from the logs and the code. | Open |
| 10 | PostgreSQL 15.18 could not decode a transaction: `unexpected duplicate for tablespace`. | Not known. The oracle's slot failed too, so that run has no verdict. Relays started new logs, and replicas seeded. | Open |

### Defects of the test

- Dropping the oracle's slot on a former primary raced with its invalidation, which ended seed 9001 after 38 faults. The drop is now retried.
- A switchover waited for any ready standby, so by defect 9 it promoted one without slots, and four replicas seeded. It now waits for that standby's address. A second reader confirmed the change.
- The first power loss of the primary lost its unsynced `postgresql.conf`, so it stayed down for three minutes of seed 9201.
- Seed 9202 began while two replicas were in their first seed, and 71 refusals in its first 5.4 s counted as violations. Errors now count from a replica's first answer.
  The same history then has no violation; the run was not repeated.

## Runs

Each ran on a machine of 8 cores, or of 32 at 40,000 bookings/s. A seed was repeated only on a later build. Jobs have 40,000 rows unless a size is given. Short development runs are left out.

| Build | Seed | Source, store | Load and emphasis | Faults | Result |
|---|---|---|---|---|---|
| 4b1876f | 9001 | wal, disk | Standby, following relay | 38 | Ended by the test |
| | 9002 | pgoutput, memory | The same | 132 | |
| | 9003 | wal, disk | Jobs of 1M | 92 | |
| | 5 runs | both | Upgrades | 55 | |
| e900b75 | 9001, 9005 | wal, both | | 123, 129 | |
| | 9006 | both, disk | Promotions, partitions | 76, 76 | |
| | 9101 | wal, disk | 40,000/s, aimed hangs | 6 | Stalls of 2.5, 2.6, 4.1, 4.9, 5.1 and 7.2 s |
| | 9102 | wal, disk | 40,000/s, jobs of 3M | 32 | |
| c474fe5 | 9007, 9008 | pgoutput, both | The second with jobs of 500,000 | 121, 65 | |
| | 9010 | both, disk | Combined jobs, hangs | 58, 49 | |
| | 9011 | both, memory | Only promotions | 19, 17 | **Defect 9** on pgoutput |
| | 9012 | wal, memory | Faults of the medium | 122 | |
| ceb8c5a | 9013 | wal, disk | Jobs of 200,000 | 47 | |
| 6d13a85 | 9014 | both, disk | Materialized view | 26, 18 | |
| 3bdf79e | 9201 | wal, both | 6,000/s, power loss | 34 | |
| 889d3c4 | 9011 | pgoutput, memory | Only promotions | 13 | |
| | 9015, 9017, 9018 | both | 2,500 to 8,000/s | 97, 52, 51 | **Defect 2** in each |
| | 9016 | wal, disk | Jobs of 1M | 3 | **Defect 3** |
| dc22987 | 9019, 9021 | both | Jobs of 1M and 300,000 | 44, 90 | |
| | 9020 | wal, disk | 5,000/s | 61 | **Defects 2 and 7** |
| | 5 runs | both | Upgrades | 55 | **Defects 4, 5 and 6** |
| 1a3eace | 9016, 9022, 9023 | wal, both | Jobs of up to 1M | 54, 56, 50 | |
| | 8 runs | both, disk | Upgrades | 54 | **Defect 5** in three |
| aa178f2 | 9015, 9017, 9018, 9020 | both | As before | 79, 55, 53, 64 | |
| | 13 runs | both | Upgrades | 98 in twelve | **Defect 10** in the other |
| 3a49959 | 9101 | wal, disk | 40,000/s offered, aimed hangs | 6 | Stalls of 4.7, 5.4, 5.5, 5.6, 8.2 and 8.7 s; **defect 8** |
| cfe401a | 9101 | wal, disk | 40,000/s, aimed hangs | 9 | Stalls of 2.2, 2.4, 3.3, 3.4, 3.6, 3.9, 4.1, 4.2 and 5.0 s |
| | 9103, 9202, 9301 to 9308, 5 upgrade runs | both | See [below](#the-sixteen-runs-of-cfe401a) | 1,365 | |

Three of the last nine hangs hit the end of the first pass of a rebill with two, and the run ended before that rebill's commit.

## Not covered

- At 40,000 bookings/s: pgoutput, promotions, partitions, lost disks and power loss. Jobs with DDL had at most 3M rows.
- Power loss on the wal source with the last build, and torn blocks.
- PostgreSQL 14, 16 and 17, and a role that is no superuser.

## The sixteen runs of cfe401a

Sixteen runs of build cfe401a had **1,374 faults and 612,303 checked reads, and violated no promise.** Two runs of slightly earlier builds missed P3's times for reasons that remain: see Limits.

| Source | Store | Bookings/s | Largest job, in rows | Faults | Longest judged stall | Longest recovery |
|---|---|---|---|---|---|---|
| wal | disk | 40,000 | 5M | 9 hung backends at the end of a rebill | 5.0 s | 7 s |
| wal | memory | 40,000 | 3M | 34 kills, crashes, hangs and losses of memory | 1.5 s | 33 s |
| wal | disk | 5,000 | 700,000 | 106 | 4.8 s | 14 s |
| pgoutput | disk | 2,500 | 500,000 | 104 | 8.4 s | 29 s |
| pgoutput | both | 2,500 | 300,000 | 19 power losses | 4.1 s | 11 s |
| wal | disk | | 2M | 105 | 8.0 s | 41 s |
| pgoutput | memory | | 500,000 | 111 | 8.2 s | 35 s |
| both, 4 runs | both | | 40,000 | 831, with 5 switchovers, 5 failovers and following relays | 4.6 s | 40 s |
| both, 5 runs | both | 8,000 in one | 200,000 | 55, of which 29 upgraded a node from d656498 | 4.4 s | 26 s |

- **Recovery** lasts from the end of a fault until a replica answers a read of every table with lag under 2 s, or a relay has caught up.
- The first two runs had 3 replicas on an AMD EPYC virtual machine of 32 cores, and PostgreSQL 18. The others had machines of 8 cores, whose speed can vary by a factor of 2, and PostgreSQL 15 or 18.
- A hang holds a running `UPDATE` in a ptrace stop, on all replicas at once (`--kinds backend-hang-at-commit`). The nine stalls took 2.2 to 5.0 s.
- A power loss drops a machine's unsynced writes and its store in memory. The table counts the nodes that 7 losses of machines hit.
- Without a fault, a large table was unreadable for up to 17 s after a job, and for 23 s in a run with upgrades.

## A second recorder, with routers and upgrades

A model that wrote none of the code built its own recorder and checker from the documents. They share no code with `internal/lab`, and are not in this repository.
**Six runs with 443 faults, 146,740 commits and 198,377 checked reads had no wrong or stale answer, no repeated write, no leak between clients and no seed.**

### Method

- **Cluster.** `slipstream cluster` with 2 relays, 3 replicas and a writing router, on PostgreSQL 18 and 5 CPUs of a busy machine. The router has 12 connections for each replica and 6 for the primary, so its 22 clients share them.
- **Writers.** Six write directly and ten through the router: small transactions whose order changes the result, a keyless table with duplicates, `json` and `point`,
  streamed updates of 30,000 rows with savepoints, rollbacks, and DDL on a view, a column and an index, and `TRUNCATE`.
- **Readers.** They use two roles, an address of `127.0.0.0/8` each, three protocol modes, and random settings, `SET ROLE`, `max_staleness` and `min_lsn`.
  Each read also returns its role, the rows that a policy shows it, two settings, its address and port, and a nonce.
- **Faults.** For 130 s, replicas, relays and the router are killed, paused and restarted, and stores are killed, paused or lose a process. The series overlap.
  From the third run on, two replicas can fail at once, and the router's backends on the primary are terminated about every 5 s.
- **Oracle.** Each transaction inserts its ID into a table, and a `test_decoding` slot gives their commit order and positions. The checker computes each state from what the clients sent.

| Promise | Check |
|---|---|
| P1 | A read equals the state after a prefix of the commits, and that prefix ends at `slipstream.position()`. `verify` passes at the end. |
| P2 | `durable_lsn` never decreases, and neither `/status` nor the log shows a second seed. |
| P3 | Within 60 s of each fault, reads of every table succeed with `max_staleness = 0`. No process exits by itself. |
| P4 | A read has each commit that was acknowledged `max_staleness` before it began, and the write behind its `min_lsn`. |
| P5 | No direct write fails. |
| R1 | A session's reads never go backwards, and have its writes. No routed read fails while all direct probes of some replica succeed within 500 ms. |
| R2 | An acknowledged write commits once, a rejected one never, and any other at most once. Role, settings, address and nonce are the client's own. |
| DDL delays no other table | During DDL, a fresh read of other tables takes under 1 s, unless a fault or a large transaction overlaps it. |

After each run the checker corrupts the record in 13 ways, and each must fail the check that it targets. That covers each row but P5 and the last.

### Runs

| Build | Source, store | Faults | Commits | Direct reads | Routed reads | Slowest routed read | Longest recovery |
|---|---|---|---|---|---|---|---|
| e5074f60 | wal, disk | 43 | 20,100 | 13,332 | 18,826 | 1.9 s | 11.9 s |
| | pgoutput, disk | 41 | 18,700 | 10,930 | 13,767 | 2.9 s | 13.3 s |
| d82ce649 | wal, disk | 82 | 20,158 | 10,769 | 14,967 | 4.4 s | 12.0 s |
| | pgoutput, disk | 86 | 23,792 | 12,015 | 17,977 | 4.1 s | 7.4 s |
| 2271ae39 | wal, disk | 91 | 31,405 | 15,884 | 27,816 | 1.8 s | 6.7 s |
| | pgoutput, memory | 100 | 32,585 | 15,870 | 26,224 | 1.6 s | 5.9 s |

The first four shared their CPUs with an upgrade run. While the router was up, 69 transactions got `40001` after their first result, 37 reads got `72000` while no replica was healthy, and 80 sessions ended as in finding 1.

Upgrades ran under the same load and checks: `preflight`, the replicas, the relays, and then a router. None caused a seed, `verify` passed, and `inet_client_addr()` through the new router was always the client's.
For the two older releases all nodes were stopped first, and their further steps were left out.

| From | Source | Checked reads | Longest recovery |
|---|---|---|---|
| bbbd2b3, rolling | wal, pgoutput | 11,395 and 10,979 | 17.7 and 17.9 s |
| 76adb19 | wal, pgoutput | 8,245 and 6,646 | 9.9 and 21.7 s |
| d656498 | wal, pgoutput twice | 9,070, 5,975 and 8,919 | 16.6, 15.0 and 13.4 s |

### Findings

| | Finding | Cause |
|---|---|---|
| 1 | A routed session ends with `57P01` at its next read, if its backend on the primary is terminated just after an acknowledged write. | The router holds that connection for 50 ms before it exports the session's state. No replica had failed, and no answer was wrong. |
| 2 | In the first pgoutput upgrade from d656498, two fresh reads of other tables were refused after 1 s, during a `TRUNCATE` and an `ALTER TABLE`. | Two clusters saturated the CPUs: such reads took about 0.3 s without DDL. Alone and on a later build, the maximum during DDL was 0.08 s. |
| 3 | Replicas that had deferred DDL logged `all tables wait for a schema change`, 2 to 4 s after a relay's start. The two waits examined took under 0.4 s. | The entries that were not deferrable had the OIDs of Slipstream's own functions. That the relay's set-up sends them is inferred from the times. |
| 4 | A router after an upgrade costs a second restart of each replica, unless the first one adds `--router-token-file`. | The upgrade steps named routers last. |
| 5 | While the relays of bbbd2b3 were upgraded on wal, all replicas were up to 1.7 s stale. | Not examined |

The checker was corrected four times, and the same records were then checked again:

- It counted finding 1 as a failure of routing. It now reports those sessions separately.
- It expected an address from d656498, whose `inet_client_addr()` is null.
- It blamed DDL for a read of 2.5 s on a replica that was still catching up after its upgrade.
- Its corruption for monotonic reads moved a session's first reads back together, which is no violation.

The runs have no fault of the primary itself, partition, power loss, interrupted seed or large migration, and they do not measure how much work a restart repeats.
They missed the leak through cached plans that 5482cfbc fixes, which needs particular statements.

### Later runs of the final code

The recorder ran again on both sources after the last fixes of the router: 184 faults, 80,637 checked reads and no violation.

`chaos` ran with `--load 0.5` and all its nodes on five CPUs of a busy machine:

| Options | Seed | Faults | Checked reads | Outcome |
|---|---|---|---|---|
| wal, `--standby --relays 3 --following-relays 1` | 3928011797 | 132 | 18,228 | One stall of 11.7 s, which was [the checker's mistake](../../bugs/testing/snapshot-of-interrupted-copy.md) |
| pgoutput, `--migrations --routers 2 --writing-routers 1`, 3 replicas | 1561605446 | 11 | 14,733 | **Failed** with 8 violations, and ended early. No answer was wrong. |
| pgoutput, `--routers 2 --writing-routers 1`, 3 replicas | 786712448 | 104 | 49,997 | No violation |
| wal, `--migrations --store-medium memory`, 2 replicas | 2528753239 | 64 | 3,792 | No violation, in 74 migrations |
| wal, `--full-load` at the default load, on 30 CPUs | 3088779526 | 20 | 225,845 | **Failed** with one late recovery |

The second run had 27 migrations in under four minutes, and deferrals of up to 11 s. Its violations have two causes, and neither is fixed:

- A replica's seed was interrupted twice, failed twice more because its peers refused catalog reads during their deferrals, and then waited 15 s for the primary's open transactions.
  It had kept ranges of its first snapshot, so it applied 34 s of migrations, at about the speed at which they ran, before it could publish. It recovered after 84 s, and the checker saw a stall of 43 s.
- Reads of a function that had just been created got `40001` after 5 s, because a deferral takes every change of the catalog. The docs state that error, and the checker does not allow it.

In the last run, a relay lost its slot while an open transaction had changed a catalog. It therefore could not read the open transactions again, and waited for all of them to end, which included a rebill of 86 s.
It recovered after 82 s. The other relay served the replicas meanwhile. The docs state that wait, and it is not fixed.
