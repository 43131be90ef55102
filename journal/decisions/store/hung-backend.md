# A hung backend of the store

## Problem

A backend in a ptrace stop keeps its locks, and only a crash of the store removes it. Under the full load that [stalled a replica for 19.6 s](../testing/faults-under-load.md#hung-backends), against P3's 10 s.

The timings below are from the full load (40,000 bookings/s, 5M-row rebills) on PostgreSQL 18.6 and AMD EPYC virtual machines. Unless stated, the primary and the relay shared one of 8 cores,
and each replica had one of 8 cores to itself. A script stopped a backend inside a statement, **once the WAL since the last completed checkpoint had reached a threshold near its maximum**.
These hangs are therefore worse than random ones.

## Timeline

| Phase, in seconds | Before | After |
|---|---|---|
| Until the watchdog's verdict | 5.3 to 5.5 | 0.8 to 0.9, or until the checkpoint ends or blocks |
| Attempt to terminate the backend, and the kill | 1.15; more for a store that has used all its buffers | 0.1 to 0.2 |
| New shared memory | 0.55 | 0.3 to 0.4 |
| `fsync` of the data directory | 0.2 | 0.2 |
| Redo | 9.1 for 1,005 MB; 18 for 1,440 MB | 3.9 to 4.9 for about 550 MB; 11.7 for the same 1,440 MB |
| End-of-recovery checkpoint, until the server is ready | 1.2 to 1.6 | 1.1 to 1.6 |
| Recovery of apply, sessions, first snapshot | 0.1 | 0.1 |
| A committed 5M-row stream, applied again | 11 | 7 to 11 |

The four hangs before the change stalled for 7.6, 17.7, 23.6 and 7.5 s. The file guard, the readiness polling and the schema checks were suspects, and together take about 0.1 s. They are unchanged.

## Detection

The watchdog asks the kernel. A process counts as suspended if it is stopped, traced or in a frozen control group, and its count of voluntary context switches has not changed.
That is a fault by itself, so no load or slow disk can cause a verdict, and 0.75 s suffice.

| Question | Options | Chosen |
|---|---|---|
| Which processes | Every one; or only those that apply depends on | The sessions of the current batch and of open streams, even while idle. Any other process only while apply is blocked: a debugger on a reader should not crash the store. |
| The holder of a lightweight lock | Read PostgreSQL's shared memory; or assume it | Assume that it is the suspended process. PostgreSQL does not record shared holders. |
| `strace` | The state `t` alone; or also the context switches | Both. A period in which the tracer is runnable or waits for the disk does not count either. |
| A hung snapshot exporter | Crash; or the exporter's own timeout | The timeout: a stall of 4.0 s, without an outage. |
| Other hangs | A shorter timeout than 5 s | No. A session that sleeps for a second may be waiting for a starved process, or for the replica's own read of a spill file. |

At the full load the watchdog did not fire with `strace` on every process, with `perf` at 4 kHz, beside 30 busy loops on 8 cores (also with `strace`), or with the disk capped at 10 operations a second for 6, 10 and 15 s.
A WAL writer and a checkpointer that hung without a lock caused no stall and no restart. A backend in a frozen control group was killed after 0.9 and 1.0 s.

## The checkpoint

A checkpoint takes about 1 s, and saves up to 6 s. The watchdog starts it after 125 ms of suspension, and kills the store when it has ended or the checkpointer has slept for a period.
It **blocks for good when the hung backend holds a page lock**, as it did after about a third of the hangs inside a statement. So it improves the typical stall to between 2 and 4 s, and not the worst.
Workers wait meanwhile: while catching up they had written 480 MB of WAL during the checkpoint, to be redone and discarded. That change was not timed by itself.

## Redo

Redo is one process. One crash image (1,440 MB of WAL, 9.3M records, 1.5 GB of dirty pages), one run each, with `recovery_prefetch=off`:

| Variant | User | System | Redo | Notes |
|---|---|---|---|---|
| Unchanged | 9.6 | 8.3 | 18.1 | Under `perf`, 42% was page faults in the new shared buffers: the host takes back free memory. |
| Four threads fault the buffers in | 9.9 | 1.5 | 11.7 | Chosen |
| `shared_buffers=128MB` for the recovery | 11.2 | 2.5 | 13.9 | The final checkpoint is 0.7 s shorter, but a second start follows, and it loses where faults are cheap. |
| `MADV_COLLAPSE` for huge pages | | | | `EINVAL`: the mapping is not aligned to 2 MB. |

The replica reads one byte of each page with `process_vm_readv`. That needs no setting, unlike attaching System V memory, and it also fills the startup process's page table.
Page faults are now 4% of redo. What remains is about 1 µs a record, and reading the WAL.

Not built: several processes that each replay a filtered WAL (one table and its index had most of the records, so it would gain a factor of about 2). [Promotion](#recovery-by-promotion) came later.

**The WAL since the last completed checkpoint therefore decides the worst stall.** With a blocked checkpoint, on 8 cores:

| WAL at the hang | 500 to 565 MB | 590 to 665 MB | 748 MB | 1,566 MB (first version) |
|---|---|---|---|---|
| Stall | 6.9 to 8.4 s | 7.9 to 9.4 s | 10.3 s | 16.1 s |

## Wrong guesses

- **Prefaulting all 4 GB** is simpler than following redo. The startup process then took 0.7 s longer to exit, and the next kill up to 1.3 s. The lead is now bounded by the bytes that redo has read.
- **A kill is instant.** The last process to exit frees the shared memory, and that was the postmaster, whose exit the replica awaits. It now exits first, while its children are stopped.
- **More workers make a replayed stream proportionally faster.** Twice as many gained about a quarter on 8 cores, which they nearly saturate.
  Sixteen on 32 cores seemed to take 5 to 6 s, but that was only the part after the commit. The whole took 11.6 s, with half of them queued for the 8 WAL insertion locks.
  With 5M updates that are not heap-only, 4 workers took 21.8 s, 8 took 14.6 s, and 16 took 12.3 and 14.1 s (the 4 also had `GOMAXPROCS=4`).
- **The relay's replay delays earlier commits.** It already alternates with them, and they are visible within 0.1 to 0.6 s of the restart.

## Runs

Every run at the full load after the change. All but the interrupted one ended with equal checksums. Two replicas on 8 cores share each run.

| Build | `max_wal_size` | Cores | Hangs | Stalls over 10 s | Longest other stall |
|---|---|---|---|---|---|
| Detection, first prefault | 1536MB; 8 workers | 8 | 24 | 10.3, 10.4, 11.1, 16.1 | 9.5 |
| The same | 640MB | 8 | 30 | 14.6 | 9.4 |
| More workers, all buffers prefaulted | 640MB | 8 | 60 | 16.4 | 9.4 |
| The same, `chaos` seed 3001 | 640MB | 32 | 16 | | 8.9 |
| Bounded prefault (interrupted) | 640MB | 8 | 45 | | 8.5 |
| Faster kill | 768MB | 8 | 49 | 10.3, 18.9 | 9.5 |
| The same, `chaos` seed 3002 | 768MB | 32 | 16 | 22.8 | 7.5 |
| Workers wait for the checkpoint | 640MB | 8 | 31 | 11.1 | 9.2 |

At 8,000 bookings/s, seeds 2303 and 2306 (`backend-*`) ran twice each, with 1536MB and 640MB: 84 hangs, a longest stall of 5.6 s and no violation. Before, 2 of their 37 hangs exceeded the bound.
Seed 2107 (105 faults of all kinds) had no violation. Seed 2302 on pgoutput ended early with a crash of a relay, and seed 3001 reported a slot's retained WAL. Neither came from a hang, and both causes were changed since.

## Near a large commit

If a backend hangs within about 1.5 s of a large transaction's commit, no earlier commit is left to show after the restart. The restart and the whole transaction then form one stall.
At 5M rows on 8 cores that took 14.6, 16.4 and 18.9 s, and once the transaction alone took 11.1 s. On 32 cores a second hang hit such a transaction while it was being applied again, for a stall of 22.8 s.

[Segments](../apply/stream-segments.md#intervals-by-default) reduce the transaction's part of that to under 2 s.

## Recovery by promotion

Crash recovery ends with a checkpoint: 1.1 to 1.6 s above, and 20 s for 2.6 GB of pages on a 125 MiB/s disk. A crashed store now starts as a standby and is promoted at the end of its WAL,
which moves that checkpoint to the background. From the end of redo until it is ready takes 0.3 to 0.9 s on either disk.

The first build gained nothing on the slow disk: the file guard synced every recent file at the start, behind that checkpoint, and apply began after 20 s. It now begins after 0.4 s.
Two power losses, one 35 s after a seed and one during the checkpoint that followed the first, caused no seed.

The watchdog waits at most 2 s for its own checkpoint instead of 5, and [checkpoints follow the redo time](store-checkpoints.md#fourth-attempt-checkpoints-by-redo-time).
These stalls are from a build **without the watchdog's checkpoint**, as if a page lock blocked it at once, with each hang near the usual peak of the estimate. The primary, the relay, one replica and the load
(20,000 bookings/s, 5M-row rebills) shared 8 cores, which they saturated.

| Redo limit; WAL buffers | Until apply resumes, s | Stall, s |
|---|---|---|
| 5 s; 512 MB | 8.4, 4.0, 9.6, 7.3, 7.1, 3.6, 7.2 | 9.8, 4.5, **11.5**, 8.0, 8.3, 4.5, 8.4 |
| 4 s; 256 MB | 5.3, 5.1, 6.2, 3.0, 5.6, 6.3, 7.0, 19.5, 5.7 | 6.0, 5.8, 7.1, 4.2, 6.4, 8.3, **15.8**, **20.6**, 6.7 |
| **That, with stricter evidence of a slow disk**, 17 hangs | 2.7 to 5.5 | 2.8 to 6.2 |

The 20.6 s had the limit of a slow disk. The 15.8 s came at the end of a rebill, so the rest of its stall is presumably the [case above](#near-a-large-commit). Only the last build lets such a [table catch up alone](../../../docs/bulk-jobs.md).
Its hangs came at estimates of 3.6 to 4.0 s, but between them the estimate briefly reached 7.3 s. A stall here is the longest time without a new `visible_lsn`, which can advance for a moment after the hang.
