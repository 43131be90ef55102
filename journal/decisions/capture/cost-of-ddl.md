# The cost of DDL on partitioned tables

## Problem

`ADD COLUMN` on a partitioned table cost the primary 1.3 ms for each partition under the exclusive lock, against 0.06 ms without Slipstream, and a replica 3 to 4 ms.
The goals were twice the primary's own time plus 10 ms, and a table that is unreadable for at most twice the time of the command plus 1 s.

## Profiles

| Side | Method | Finding |
|---|---|---|
| Primary | `track_functions`, `pg_stat_statements` | About two thirds went to each partition's unchanged indexes, constraints and eligibility. |
| Primary | `perf`, 1,000 partitions | 30 to 40% went to `AtEOSubXact_cleanup`, `AtSubCommit_smgr` and their like. The end of a subtransaction visits each relation and file that its transaction has created, and `get_xid_status` had an exception block: 36 for each new partition. |
| Replica | The store's statement log, with the gaps between statements | 13 round trips for each partition. The gaps were as long as the statements. Each retired index discarded all cached plans. |

## Changes

PostgreSQL 18 and the wal source. All processes shared three CPUs of a busy machine, whose speed varied by half between runs. Each figure here is from one run before and one after.

| Change | Workload | Before | After |
|---|---|---|---|
| A partition whose other parts are unchanged gets only its row and columns described (`primary_partitions.sql`) | `ADD COLUMN` on 365 partitions: primary; replica | 0.53; 1.6 s | 0.21; 1.9 s |
| The replica reads and writes the state of all tables together (`tablebatch.go`) | The same, on the replica; its statements | 2.3 s; 4,805 | 0.76 s; 1,143 |
| That, and retired indexes discard plans once | Drop an index and a column | 5.7 s | 1.9 s |
| No subtransaction for an assigned ID; a rewrite's event only emits its entry | The primary's CPU time to create 1,000 partitions; to change a type | 22.8; 8.5 s | 18.8; 5.8 s |
| A series is deferred by its expected work, not only by its elapsed time | p99 lag in 100 and 200 commits of `CREATE TABLE`; of `ADD COLUMN`, among 5,100 tables | 0.69; 0.45 s | 0.52; 0.37 s |
| `preflight` checks each distinct generation expression once | 3,000 tables with the same one | 9.4 s | 1.4 s |

Four changes were not measured alone: `ALTER TYPE` has a command marker, so `ADD ATTRIBUTE` is linear; an ordinary primary key spares one of two checks of eligibility;
new defaults share a savepoint; and a rewritten table no longer searches all altered ones.

## Results

Three alternating runs, in milliseconds. "Plain" is another database of the same server. The lag is that of a row of another table, with no further load.

| 365 partitions | Plain | Primary, a9fcfc66 | Primary, now | Readable after, a9fcfc66 | Readable after, now | Maximum lag, now |
|---|---|---|---|---|---|---|
| Create them | 654, 805, 691 | 4942, 3958, 4673 | 3340, 3732, 3525 | 4881, 3300, 4423 | 2712, 4218, 3123 | 240, 198, 132 |
| Create them, in another series of runs | 687, 962, 806 | 4109, 5922, 5456 | 4350, 4795, 3506 | 3801, 4175, 4337 | 3902, 4575, 3117 | 204, 345, 207 |
| Add a column | 21, 21, 18 | 446, 495, 468 | 145, 169, 122 | 1071, 1434, 1213 | 650, 627, 481 | 99, 98, 73 |
| Add one with a default | 61, 63, 40 | 462, 742, 439 | 180, 206, 161 | 1535, 1935, 1178 | 856, 1080, 692 | 75, 101, 75 |
| Drop an index and a column | 61, 93, 56 | 1478, 1258, 833 | 226, 302, 196 | 2498, 3237, 2049 | 1092, 1338, 915 | 89, 142, 84 |
| Change a type | 612, 713, 663 | 2961, 1851, 2426 | 1368, 1849, 2370 | 7063, 5011, 4921 | 3305, 4464, 5265 | 225, 247, 435 |

| The primary's CPU time | Plain, elapsed | bbbd2b3 | a9fcfc66 | Now |
|---|---|---|---|---|
| A session's first `ADD COLUMN` on 64 partitions | 5, 5, 81 | 66, 69, 63 | 99, 92, 89 | 53, 48, 48 |
| Its third | 10, 5, 4 | 44, 46, 43 | 70, 70, 63 | 25, 25, 23 |
| Create 64 partitions | 95, 115, 99 | 506, 485, 482 | 603, 627, 555 | 577, 552, 561 |
| 64 commits of `CREATE TABLE` | 169, 369, 317 | 717, 759, 698 | 784, 752, 776 | 857, 792, 716 |
| `ADD COLUMN` on 64 tables in one transaction | 5, 19, 7 | 190, 196, 189 | 289, 280, 280 | 338, 260, 254 |

**Missed.** The primary's goal: a partition still costs 0.3 ms, and a session's first command plans its queries. A command on one table costs 4 ms, against 3 in bbbd2b3; its profile has no function above 12%.
The p99 lag exceeds 250 ms at 1,000 rewritten partitions (0.58 s: the leader parses the payloads to find their scope), in series of `CREATE TABLE` (0.3 to 0.5 s), and on pgoutput, which awaits the audit (0.3 to 0.85 s).
A column change on 64 partitions is no longer deferred, so the other tables wait about 0.1 s for it, not 0.04.

Three unseen migrations of `bench jobs` at 300 bookings a second, on the same three CPUs, all missed the primary's goal: 0.26, 7.8 and 10.7 s against 0.07, 1.3 and 0.5.
New foreign keys and `NOT NULL` constraints still need each partition's whole description. In one, an `ADD VALUE` followed a rewrite of 1,000 partitions, and all tables waited 12 s for the queue.
That is now deferred if the enum is new in the same deferral. For an older enum it is not.

## Wrong guesses

- That shorter descriptions would also speed up the replica. Its time was in round trips that did not depend on them.
- That new partitions become readable later under deferral. At 64 partitions bbbd2b3 needed 0.48 to 0.61 s and this build 0.59 to 0.69 s. The profile shows the assignment of type OIDs and the displayed constraints,
  which bbbd2b3 lacks, at about 8%; no cost of the queue itself was found.

## Not built

- Omitting an audit's inventory after mere additions. It costs the leader about 0.1 s among 5,000 tables, but it also reveals an object that was created and then dropped without an event trigger.
- The short description for a table that the command names. Too many clauses change such a table without writing a row that the check reads.
- Avoiding the quadratic part of `ATTACH PARTITION` (3 ms at 800 partitions, 1.1 ms at 100).

## Resulting rules and constants

Event triggers describe each command inside its transaction. That work depends only on the objects that it touches, with these exceptions, which scan a catalog: `GRANT` and `REVOKE` on columns, on objects other than relations,
or on names with spaces or punctuation; `DROP OWNED`, `DETACH ... CONCURRENTLY`, `CREATE OPERATOR CLASS`, and drops that cascade to an index. These read `pg_locks`: `ALTER INDEX`, `DROP INDEX`, `DETACH PARTITION`, `CREATE` and `REFRESH` of a materialized view,
a command that recurses to existing children, and one that makes an existing table replicable or unreplicable.

If another transaction has locked the table when `CREATE INDEX CONCURRENTLY` ends, replicas get the index after that transaction.
