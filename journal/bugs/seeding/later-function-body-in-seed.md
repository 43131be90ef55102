# A seed showed a function's later body, or never finished

**Found by** the chaos test on PostgreSQL 14: just after a seed, a replica returned a function's result one commit early. A developer (a model) reproduced it on 18, ten commits early, with a function that is replaced every 50 ms.
In the same runs the replica seeded again and again, because an audit reported that the function had changed without an event trigger.

**Cause.** `pg_get_functiondef` reads the catalog cache and not the seed's snapshot. The replica published the snapshot's position at once, so a read with a lax `max_staleness` saw the later body.
An audit between the snapshot and the next replacement also looked for the older source in the later text.
Views, policies, defaults and partition bounds are deparsed from the snapshot's trees, but with the cache's columns and functions. A table copy reads no definitions, and a peer's gateway already ends such an export with `40001`.

**Fix.** If a catalog row that deparsing reads has changed since the snapshot, the seed saves the primary's present position in `seeded.json`, and the replica publishes nothing before it. A failover before that position causes another seed.
An audit compares the source only if the description has no version, which comes from the snapshot.
Building the statement from the snapshot's row is impossible for a `RETURN` or `BEGIN ATOMIC` body, and repeating the seed would not end under frequent DDL.

**Failed attempt.** The first version took any reset with another timeline for the end of the seed's. But a subscription, and the replay of a store in memory, begin with a reset that has the latest timeline.
An independent tester (a model) showed that a lossless switchover then caused a seed, during the seed's index builds or at a later restart. The subscription now compares the position with the fork in each relay's reply,
and connects again if a timeline begins before it has reached the position. So a replica's own log needs no check.

**Cost.** After such a seed, reads at any staleness wait until that position is applied. A seed scans 14 catalogs once more. Neither was timed.

**Tests.** `TestSeededReplicaShowsNoLaterFunctionBody` failed in 4 of 6 runs without the fix. `TestPeerExportsNoLaterFunctionBody` checks the peer.
`TestSwitchoverBeforeASeedHasAppliedItsDefinitionsNeedsNoSeed` failed with the first version. It and `TestFailoverThatLosesTheDefinitionsOfASeedNeedsASeed` write the position to `seeded.json` themselves.
`TestConnectedSubscriberFailsOnlyIfAFailoverLosesItsRequiredPosition` covers a failover during a connection.
