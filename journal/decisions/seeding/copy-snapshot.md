# A table's snapshot without a slot

## Problem

Creating a logical slot waits for every open write transaction. A rewrite reaches all replicas at once, so no peer has the table, and
[a 500-row table stayed unreadable for 42 s](../testing/faults-under-load.md) behind a rebill that never touched it.

An ordinary snapshot has no position. A commit becomes visible some time after its record is written (a flush, or a synchronous standby, lies between), and not in the order of the records.

## Options

| Option | Verdict |
|---|---|
| Skip, during catch-up, the log's commits that the snapshot includes | It would never wait, and would serve seeds too. But a commit record of the log has no transaction ID, and adding one changes the log's and the protocol's format. |
| `LOCK TABLE IN SHARE MODE NOWAIT` around the snapshot | It blocks writers, and can fail one that has a short `lock_timeout` (P5). |
| Replay the uncertain commits idempotently | Wrong for keyless tables, and for a key change that keeps a TOASTed value. |
| Only check `pg_locks` before and after the snapshot | A whole transaction fits between the two checks: see the first mutation below. |
| Check `pg_locks`, and then the log | Chosen. `internal/seed/scan/quiescent.go` has the argument. |

Demanding that nobody locks the table would starve beside overlapping application transactions. A client that is idle in its transaction or waits for a lock cannot have written its commit record, so it is tolerated.
Writers that were open when the copy began are awaited all the same, since they can be the reason for the copy (a renamed enum label).

A table that always has a running statement or a commit in progress offers no such moment. So after 500 ms a slot is created as well, and the first snapshot wins.

## Evidence

Four writers commit to two tables (synchronously, asynchronously, with `commit_delay`, savepoints and `PREPARE TRANSACTION`), while an open transaction prevents any slot. A logical slot from before it is the oracle. PostgreSQL 15, both sources:

| Build | Snapshots | Wrong tables |
|---|---|---|
| As committed | 2,000, at about 60 ms each with the test's own reads | 0 |
| Without the check of the log | 600 | 51 |
| Tolerating active writers too | 600 | 75 |

In one fault run with table rewrites (seed 4101: 8,000 bookings/s, eight 1M-row rebills of up to 16.7 s, 3 replicas, 61 faults, no violation), the 15 table copies took 0.2 to 1.0 s each. The full load was not run.

## Not solved

A seed from the primary and `verify` still use a slot. They need all tables at one position, and a busy database has no moment without a commit in progress. A seed could leave the busy
tables to later copies, but those would wait for a slot in turn. Only transaction IDs in the log would remove that wait.
[Later](lost-disk.md), IDs in the relay's memory did.

## Resulting rules and constants

A replica copies the tables in parallel from a snapshot with a known position: a peer replica's published snapshot if there
is one, or else one of the primary: a temporary slot's, or an ordinary one in which a relay finds a prefix of the commit order. The relay retains its log meanwhile. A single table can also be copied from an
ordinary snapshot if the primary's locks and the log prove that no commit on that table overlapped it. It catches up separately, and then joins the leader.

## The rules in detail

A copy needs a snapshot whose position is known. A temporary slot supplies one after every open write transaction has ended. After 0.5 s the replica also takes ordinary
snapshots, until a relay finds that one sees a prefix of the commit order. That waits only for these transactions:

| Open transaction | Why |
|---|---|
| For a table copy: a writer of that table that was open when the copy began | It can predate the DDL that requires the copy. |
| For a seed or `verify`: DDL, a holder of `ACCESS EXCLUSIVE`, or a writer of a table with an enum or composite column that was open when it began | Its rows or descriptions can have an earlier format of a type. |
| One that the relay is not streaming (under about 8,000 rows, 2 MB and 0.3 s of writing), while it is prepared, or runs a statement and waits neither for a lock nor in `pg_sleep` | It could have committed without being visible yet. |

The ordinary snapshots need a relay that is streaming. The DSN's user needs `pg_read_all_stats` to see that another user's session is idle.
Without them a table copy still needs no slot if its table has a moment without a running write or commit.
