# Taking turns to seed

## Problem

A cause of a seed usually reaches every replica at the same commit. All of them then discarded their stores at once, so even a session
that accepts any staleness had no replica, although each had held a right snapshot a moment before.

## Options

| Option | Outcome |
|---|---|
| Seed into a second directory while the first serves | Nobody waits, but it needs twice the disk and memory. Not built. |
| One replica at a time | Twelve replicas take twelve seeds, and a waiting replica is useless to sessions with the default staleness. |
| The first replica seeds, and then all others at once | One replica then carries all reads. |
| **A replica may seed while no more are seeding than serving** | Chosen: two rounds for any fleet, and the second copies from the first. |
| An advisory lock on the primary as the turn | A cut-off holder keeps it until the primary notices, and a replica without access to the primary could not take part. |

A relay keeps the turns in memory, and a replica repeats its request. So no state has to be repaired: if the seeding replicas die, stop or
fail, their entries expire after 3 s, and the next request is granted. A restart of the relay can only grant too many turns.

## Which snapshots may still be served

The first guess was "every published one", because each is promised to be right. But several causes of a seed are the discovery that it was not:

| Cause | Decision |
|---|---|
| An audit finds an uncaptured change | Only if publishing had been suspended for that audit. A change that only the probe finds can precede the snapshot. |
| An audit finds that earlier DDL was applied without an object; the store has lost an object or a role | Never |
| A payload that reports an interruption of capture | Never: it can also follow the interruption. The test found this case, which looked like one failed description. |
| A gap | Not if capture was interrupted after the snapshot's position, or the primary has restarted: a relay with a new log cannot tell a restore. |

A replica that has counted as serving must be past the log's end at the first request. Without that, the replicas that have yet to reach the
commit count as serving, and all get their turn.

## The rules in detail

When every replica has to seed, half of them go first. The others stay `stale` and serve their last snapshot to sessions that accept its staleness, until as many serve again as are seeding.
That applies after DDL that a store cannot follow, a direct catalog write, or a lost slot or log. A replica stops serving at once if its snapshot may be wrong:
after damage, an interruption of capture, a lossy failover, or a gap across a restart of the primary. A waiting replica that is restarted seeds at once, and one whose seed has failed gives up its turn. After a restart of the relay, more than half may seed.
