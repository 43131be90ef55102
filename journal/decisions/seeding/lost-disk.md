# A lost disk beside a long transaction

## Problem

[Seed 7004](../testing/faults-under-load.md#empty-disks-wait-for-the-rebill) had recoveries of 70 to 96 s after empty disks, against P3's 60 s. Three waits for an open rebill of 70 to 90 s caused them:
a replica had given up on its peers, a relay needed a new slot, and so did a snapshot of the primary.

## Peers

A seed tried two peers of one list, once. It now lists the peers again twice a second and asks up to four at once, for as long as the primary makes it wait. The list comes from a short hold, so the protocol did not change.
After two peers have failed in mid-copy, the primary gets a head start of 5 s. Table copies had the same defect and share the code.

## A relay without a log

| Option | Verdict |
|---|---|
| Copy a peer relay's log and decoder state, or follow the peer meanwhile | Not built. Relays do not know each other's addresses, and it leaves out a single relay and a first start. |
| Trust that the surviving physical slot precedes every open transaction | Unsound. Nothing says whether a checkpoint or the slot's creation set `restart_lsn`, and a checkpoint can pass a transaction that has changed only catalogs. |
| Take two successive heartbeats as proof that an ID was assigned after a position | Unsound: after a timeout, the second can get its ID while the first is still running. |
| Start at a running-transactions record whose `nextXid` is not after the oldest open ID | Chosen for the WAL source. `LogStandbySnapshot` holds `XidGenLock` until the record is inserted (read in 15 and 18), so no such ID has an earlier record. |
| Keep the logical slot, or copy another relay's | Chosen for pgoutput. |

The price is that a physical slot now stays at the last such record, up to 15 s further back, as a logical one does.

The earlier rows are decoded with the catalog of the present, which the writer's locks make exact. What that argument does not cover is awaited as before:

- **A transaction that has changed a catalog.** Its rows need its own catalog versions, `VACUUM FULL` can have moved those, and on a first start no event trigger saw the DDL.
- **DDL later in a transaction that predates the first set-up.** Its backend need not have loaded the event triggers yet. Its commit is a gap, so replicas seed again. Reasoned from the cache invalidations; not reproduced.
- **A restart in the range.** A transaction that was prepared under `wal_level = replica` has no decodable rows, and its deletes look like those of TOAST chunks.

The new log begins at the present, although a logical slot could deliver more and spare replicas a seed. A relay without its watermark cannot detect a restored primary, and the gap is what makes replicas seed then.

**Failures.** I read the end of the bootstrap after its transaction had released the catalogs' locks, and the random workload found a `VACUUM FULL pg_class` in between.
After `pg_resetwal`, a logical slot still reports `reserved` and the relay would have reconnected for good, so it now decodes one record before it keeps a slot.

## A snapshot of the primary without a slot

The log's open transactions do not suffice. With commits A and B in that order, B can be visible while A waits for its flush or a standby. That snapshot matches no position, and a commit in the log has no ID to tell.

| Option | Verdict |
|---|---|
| IDs in the log, and skip the commits that the snapshot has | Changes the log, the protocol and apply's recovery, and still has to bound the oldest invisible commit. |
| The replica reads the commit records from the physical WAL | Leaves out managed services and PostgreSQL 14. |
| The relay keeps recent IDs in memory; take snapshots until one is a prefix | Chosen. One new request, which an earlier relay denies. |

A commit from before the examined range can still be invisible. So each running transaction needs evidence that it had not committed: its backend waits for the client, a lock or `pg_sleep`, its commit is later in the log, or it is an open stream.

Counterexamples that still wait:

- A small transaction that computes for long. From outside it looks like one that is descheduled between its commit record and its visibility.
- A writer of a table with an enum or composite column. It can have written a label that has since been renamed: the rename waits 0.1 s, and then has only the existing replicas copy the table.
  The catalogs do not say whether a label's row is older than the writer's first row. A marker on the primary, written when that wait expires, would narrow this.

## Evidence

The four tests in `test/operations/lost_disk_test.go` time out on dee4a1f. Seed 7004, once, on the same kind of machine with PostgreSQL 18, 39,986 bookings/s and rebills of 86 to 94 s. Steal time was 11% (at most 22%).

| | Before | After |
|---|---|---|
| Faults in 6.5 min | 32 | 54 |
| Violations | 3 recoveries; 5 samples of a held snapshot | 0, with 198,992 checked reads and 737 judged samples of slots |
| A relay's empty disk during a rebill | 69 and 91 s | 4 cases: a new log after 4, 6, 15 and 15 s, and recovery within 29.4 s |
| A snapshot of the primary during a rebill | 53 s | 2.2 s from the start of the process, with `initdb` |
| A replica's empty disk | 96 s | 52.6 s at most, and 57.7 s when other faults overlapped it |

The margin is thin. The last seed lost 16 s because its peer twice had to apply a schema change, which revokes the snapshot, and then copied 3.9 GB from the primary in 27 s. Preferring the primary after one such failure was not tried.
No seed of this run had to wait for a returning peer, so that change has only its tests. A run before it, with 500,000 rows and 4,000 bookings/s, had 25 faults and no violation.

With the binaries of dee4a1f, by script: a new replica beside two old relays waited for the open transaction, and seeded 2.6 s after one relay was upgraded. An old replica seeded from a new relay,
and an upgraded relay went back to the old binary during an open transaction. The rows were equal each time.

The oracle of [the table snapshots](copy-snapshot.md#evidence) also checks the snapshots of a whole database. With 200 snapshots of two tables on both sources, 0 of 400 tables were wrong, and 75 without the check for a prefix.
Each took about 0.7 s, of which 0.5 s is the slot's head start. Without the evidence for running transactions, the test with a commit that waits for a standby fails.
