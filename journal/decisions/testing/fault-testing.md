# Fault testing

## Problem

P1 to P5 have to be checked from outside, by code that cannot share a defect with the product, and the product
repairs itself: a replica that skips a commit notices a missing row and seeds again. A check of the final state
would pass.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The primary's state at a position | Execute what the clients sent, in the commit order of a `test_decoding` slot. A transactional message names each transaction. | Rows from `test_decoding`: it shares the reorder buffer, and so the lost subtransaction aborts, with pgoutput. Matching by xid: a crash can reuse one. |
| Trust in the oracle | The model must reproduce every statement's row count and the primary's final tables, or the history is rejected as unusable. | |
| Order sensitivity | Updates are `value*31 + n mod p`; a keyless table holds identical rows. | Sums: they commute, and a keyed table absorbs a repeated delete. |
| Self-repair | A seed without a fault that destroyed data is a P2 violation. | |
| Schedule | Rounds of overlapping faults; every node recovers before the next round; 30% of faults get a follow-up during recovery. | Continuous overlap: the 60 s bound would never start. |
| Stopped backend | SIGSTOP and, separately, a ptrace stop. | SIGSTOP alone: the watchdog sends SIGCONT, so its later stages never ran. |
| Full disk | Remount a tmpfs at its used size. | A filler file: slow, and it takes memory. |

## Does the harness find defects?

The first 272 faults passed, which says little. Six defects were then put into the product, one at a time
(`go build -overlay`), each with at most 20 faults.

| Defect | Result |
|---|---|
| Recovery rolls back decided prepared parts | 229 violations, P1 first |
| Rollback records are ignored | 1,299 violations, P1 first |
| The durable position is reported without a flush | **Missed.** The WAL writer saves asynchronous commits within milliseconds. `store-kill` now stops the WAL writer first: 18 P2 violations in 20 faults. |
| No watchdog | 8 P3 violations |
| Freshness counts from the heartbeat's arrival and not from its request | 1 P4 violation. This check is the least sensitive one. |
| The relay never confirms a position | **Missed** in 73 s on the wal source: a physical slot has only `restart_lsn`, whose bound is 90 s. Found in a run of 132 s. Runs with frequent relay faults rarely test this rule, so the campaign has runs with replica faults only. |

## What it found

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 203 | P2: "seeded again", but no seed in the log | The phase stayed `seeding` after a seed, and showed whenever apply stopped | Set the phase after the seed |
| 204 | P3: the relay exited | With an empty disk it took an unreachable primary for a configuration error | It waits (`TestRelayWithAnEmptyDiskWaitsForThePrimary`) |
| 203 | P3: one table unreadable on all replicas for over 75 s, after a partition of 0.2 s | Four half-open sessions kept the four admission locks for copies for 5 min | 20 s server-side timeouts, with pings |
| 103 | A hung backend stalled apply for 9.5 s, close to the bound | 5 s watchdog, then 3 s for a recovery that cannot succeed | 1 s after a stall: worst 8.0 s in 60 hangs |
| By reading the code | A primary restored from a disk copy: replicas served lost and new rows together, as fresh | Same system id and timeline, so the same positions name other commits | A counter on the primary; the relay stops if it went back (`TestRestoredPrimaryIsRefused`) |
| By reading the code | A store's table file truncated while the replica was down: 226 of 10,001 rows served | A missing or zeroed page has no checksum to fail | `store.SizeGuard` checks file sizes at start. Truncation is now one of the disk faults. |

For the restored primary, seeding again automatically would need an epoch in `change.History`: a replica that is ahead of
the new log's start cannot otherwise be told from a correct one. The heartbeat's nonce cannot carry the counter, because a
delayed write could lower it. A sequence is logged 32 values ahead, which would hide a short loss.

## Mistakes in the harness

- A writer's connection that died while idle failed after the primary's fault had ended, and counted against P5. Writers ping first.
- An interrupted run reported its last faults as never recovered. They are now undecided, and the run still fails.
- Seed 408 reported an unjustified seed: one relay's disk was emptied, the replicas moved on to the other relay, and that one
  was killed 2 s later. The rule now counts a relay's loss until that relay has recovered. The product's part is by design:
  a replica waits only 3 s for an unreachable relay when another reports a gap.

## Observations

- At `--load 8` the workload alters one table twice a second. A copy of it takes 1 to 4 s on a saturated machine, so most
  copies became invalid and rounds took 20 to 40 s. Two such runs were cut off after 500 s, without a violation.
- The slowest recovery, 41.8 s, followed a 70 s partition of the primary on the pgoutput source. It was not analysed.

## Campaigns

The table in docs/guarantees.md joins [the later campaigns](../benchmarks/separate-machines.md) and four campaigns of ten runs each, all without a violation: seeds 203, 408 and 601 to 609 and
seeds 700 to 709 at 4f8448b, seeds 800 to 809 at 5c43d8c, and seeds 900 to 909 (1,121 faults) at 4eabc16. The five runs on separate
machines used five builds between 5a16f0d and 4eabc16. Single runs of 56 to 60 faults passed on PostgreSQL 14, 17 and 18, and two
of 60 faults with the race detector.

## Second reading of the two checker corrections

Read by a model that wrote neither; no counterexample was run. Each removes a real false alarm, and **neither is quite as strict** as the rule it replaced.

- **Recovery that is not yet due (`checkLiveness`).** A node that does not recover is still reported, because the runner waits
  75 s, and an interrupted run still fails. But the exemption also applies to the last 60 s of a run that completed. The runner
  accepts a relay that has one write from after the fault; the checker also requires a lag under 2 s. So a relay that stays
  more than 2 s behind after the last rounds failed before and passes now. For replicas, the runner's read with a 2 s bound and the P4 check
  cover this. To be as strict: record that a run was interrupted, and exempt only such a run.
- **Seeds (`checkSeeds`).** A seed outside the replica's own episode is still reported, and so is one in an episode that begins after the relay has
  recovered. Newly accepted is every seed in an episode that overlaps any relay's recovery from a loss, even if another relay
  was healthy and complete throughout, or the only new fault was on the replica. Seed 408 needs less than that. To be as strict in
  every other case: require also that each other relay had a fault during the replica's episode.

Both were then tightened. `checkLiveness` has its original rule again, so an interrupted run reports the recoveries that it
did not see. `checkSeeds` excuses a seed only if every relay had a fault.

## Two later checks

A 5M-row rebill through a 256 KiB queue, with SIGKILL of the replica at 80% while it was spilling
(`bench kill-replica --replicas 1 --rate 1000 --replica-arg=--queue-bytes=262144`), ended with equal checksums, no seed and no watchdog resolution.

`TestShortRelationFileCausesASeed` failed once on PostgreSQL 18: a truncated table was served. The shutdown checkpoint had recycled the WAL
that the size guard reads, and its fallback, `relpages`, dated from the seed. The store now keeps a segment (`wal_keep_size`), and records the sizes
twice at a shutdown so that one segment suffices. The test now switches WAL segments before the stop.

## What the checker judges

| | Promise | A recorded run violates it if |
|---|---|---|
| P1 Prefix | A replica shows the primary's state after some prefix of its commit order, definitions included. | A table or view in any read differs from the primary's at the position that the read reported, or a read finds no such table, column or function. |
| P2 Durability | A position reported as durable survives a crash or power loss. No commit is skipped or applied twice. | `durable_lsn` decreases, a read after a restart lacks it, or a replica seeds again although no fault destroyed its own data, the primary's or that of its reachable relays. |
| P3 Liveness | A stall of apply is resolved within 10 s, also in a recovery. Lag is under 2 s within 60 s after a fault heals. | Either bound is exceeded, a table is unreadable for 60 s, the watchdog fires without a fault, or a process exits by itself. |
| P4 Freshness | A replica may refuse a read, but never serves stale data as fresh. | A read lacks a commit that was acknowledged more than `max_staleness` before it began, or the write behind its `min_lsn`. |
| P5 Safe primary | Slipstream makes no write fail. No reader or slow replica holds back vacuum or WAL. | A write fails other than by its own conflict, Slipstream is a synchronous standby, a snapshot outlives 10 s outside a fault or a copy, or a healthy relay's slot does not advance. |

A router adds two promises, and its reads must meet P1 and P4 too.

| | Promise | A recorded run violates it if |
|---|---|---|
| R1 Routing | A read that another replica can answer does not fail because one replica does. A session's reads never go backwards, and include its writes. | A single statement fails while some replica and the router are free of faults, a session's position decreases, it misses its own write, or it continues after a lost commit. |
| R2 Sessions | No write runs twice, and no client sees another's settings. | The primary has a routed row twice or after an error, or a session finds another value than its own in a custom parameter. |

- **Load.** About 250 commits a second: small transactions, streamed ones with savepoint rollbacks and aborts, races for unique keys, key changes of TOASTed rows,
  a keyless table, and DDL on tables, a view and a function. Six clients read each replica with random demands, through prepared statements and held cursors.
- **Jobs.** One bulk job after another, alone or several in a transaction: reloads, swaps, new and attached partitions, backfills, rewrites, second passes,
  staging tables, deletes and type changes during a load, composite keys, keyless `json` rows with a generated column and their new partitions, extension types (with PostGIS and pgvector if the primary has them), refreshes of a materialized view, and 16 medium transactions at once.
- **Oracle.** The commit records in the WAL, read through a physical slot, give the commit order of each timeline. The checker computes each state from what the clients sent, and shares no code
  with the product. It rejects the run if its result differs from the primary's final tables.

The full load is 40,000 bookings/s, one 5M-row rebill after another and 25 clients on each replica. Every third rebill has DDL and a second pass, and every fourth rolls back.
It needs 32 cores and 35 GB of disk for 5 minutes; `--rate` and `--rows` scale it down. Its clients check their own answers for partial bookings and rebills, and the final checksums must be the primary's.
pgoutput cannot carry this load: `--overloaded` then reports delays without judging them, and checks the rest.

- The 10 s bound while a fault is in force, while a replica seeds or starts a store in memory, and until one of its relays has the next commit again. The 60 s bound covers these.
  A hang and the kill of a store or backend have no such exception.
- The time for which a single table catches up, below 60 s. The report gives it as an *outage*.
- The WAL that a slot retains during a fault of its own relay or of the primary, and until 20 s after that relay's recovery.
  Otherwise a relay may be 15 s behind, and its slot may retain 45 s of WAL plus that of transactions that were open then: PostgreSQL logs a point to restart from only every 15 s.
  In every case, also soon after a fault, the limit is 90 s of WAL, or from 30 s before the start of a large transaction that was open 20 s or 90 s earlier.

| Option | Effect |
|---|---|
| `--seed N` | Repeats the schedule and the clients' statements, but not their interleaving. |
| `--kinds 'relay-*'` | Selects faults. Full disks need root, to mount a tmpfs. |
| `--job-rows N` | The size of a job: 40,000 by default, and 0 for none. `--jobs PATTERN` selects their kinds. `--omit-rewrites` leaves out the DDL that makes replicas copy a table. |
| `--migrations` | Adds generated migrations, and checks their dashboard query on each replica. |
| `--store-medium memory` | Adds faults that delete a store's files, fill its tmpfs or change its medium, and crashes while it writes or restores an image. |
| `--replicas N`, from 3 on | Adds crashes at each step of a clone. |
| `--routers N` | Adds routers, each with eight clients on six connections for each replica, and their faults. With `--writing-routers N`, that many have the primary, and four of their clients write. |
| `--standby` | Adds switchovers, failovers that can lose commits, restores from a disk copy, and a former primary that returns. |
| `--upgrade-from PROGRAM` | Starts with the previous release. Each node is then stopped, killed or crashed at a step of a commit, and started in this one. |
| `--full-load` | Adds the benchmark's workload, and gives the nodes their default settings. |
