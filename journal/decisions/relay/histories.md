# One history for all nodes

## Problem

The independent tests of 4bb018a had 19 scripts in which a node served, copied or wrote on a history that it, or a node it talked to, knew had ended, or in which a session outlived the loss of its write.
Each node had its own idea of a history. Relays compared timelines, but only in accepted connections. Routers asked replicas. A run of the primary was its postmaster's start time, and counted only within one timeline.

## Design

`change.Run` is system, database, timeline, start time and the time of the last reset of the statistics. A `change.Lineage` is the present run, its forks, and up to 8 past runs with the position through which each was kept.
A position counts in its own run, or in a later one that lists that run. Relays, replicas and routers all use `Lineage.CheckRun`.

**What identifies a run.** Crash recovery keeps the postmaster, and reuses the positions of unflushed commits.

| Candidate | Outcome |
|---|---|
| The checkpointer's `backend_start` | Ordinary roles cannot read it, and a router logs in as its clients. |
| A row of an unlogged table | Exact, but needs a new object and a grant on the primary before the first new router starts. |
| The later of the start time and `stats_reset`, in the existing field | Dropped: a router of 4bb018a compares that field with the postmaster's start time, so after any crash it would refuse every read after a write during an upgrade. |
| `pg_stat_archiver.stats_reset` as a second field | Chosen. Zero means unknown, and equals any value. |

`pg_stat_reset_shared` also changes that value. A relay whose connection survives the change knows that it was no crash, and lists the earlier run as unlimited.
It looks every 3 s, so a read after a write on a new backend can wait that long once.

**Who knows how far a run was kept.** My first plan let routers infer it from their probes of replicas, as before. Probes are 50 ms apart, and a session's position can follow the last commit,
so a clean switchover right after a write would have ended that session. So the relay records how far its source has read the WAL, which at a clean shutdown is all of it.
A replica adds its own position, which covers a relay that has lost the end of its log. A router remembers the lineages of 64 earlier stores and follows chains of them.

**Who believes whom.** Every hello, reply and refusal has the latest timeline, and a replica asks each of its relays every 5 s.
Unconditional gossip would let one replica of a promoted clone, with a wrong `--relay`, stop the production fleet, and would make a timeline impossible to abandon. So:

- A reply has only what that relay has read from its own source, and a node forgets a timeline once its reporters have gone back.
- A relay stops its heartbeats on a client's report only while one of its listed hosts does not answer. If all answer as standbys, the report is about a clone. A relay with one host ignores reports.
- A router tells nobody. It stops using the servers that are behind.

**A later timeline alone withdraws no snapshot.** It only ends the heartbeats. A replica hears of the timeline before it knows the fork, so a withdrawal would end all its sessions in each clean switchover.

## What has no fix

**A former primary whose successor no node reaches.** Take two executions. In one, a listed standby is down. In the other, it is promoted behind a partition.
Every node receives the same messages in both, so it acts the same. To refuse reads in the second it must refuse in the first, and then each maintenance of a standby stops all replicas.
A quorum among relays does not help, because the promotion needs no relay's consent. Only fencing does: the failover must stop the old primary, or hold a lease that the old one loses first.

**A replica that is cut off from all relays** cannot know that its commits were lost either. `max_staleness` bounds that, and `off` waives the bound.

**Commits to which a replication origin gives one time** still look alike after a restore. It matters only if the restore goes back less than the second between two watermarks, and the new commit ends at the same position.
The WAL decoder could compare the local time of the commit record, but pgoutput does not send it, and a replica must be able to change between the sources. Treating such a commit as a gap would make every restart of a subscriber seed its replicas.
It remains a known issue.

## Cost

- A session that wrote while no relay ran ends with `08007` after a switchover, as it already did after a restart.
- After a failover whose log had to be replaced, the fork alone decides. A restore before it goes unnoticed if the relay was down for both.
- After a promotion a router uses no replica of the earlier timeline, also under `--outage-staleness`.
- A relay makes one more connection for each stream, and waits 1 s for a silent host once for each run of the primary.
