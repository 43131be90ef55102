# A router wrote to a former primary

**Found by** the independent tests of 4bb018a: `router-writes-to-former-primary-during-seed` and `router-writes-to-former-primary-of-equal-timeline`.

**How it showed.** It acknowledged 43 of 43 writes on the former primary while the only replica seeded from the new one, and 10 of 10 on the original of a disk copy.

**Cause.** It knew only the timelines that the replicas' stores were on, and did not compare start times.

**Fix.** It keeps the latest timeline that any relay, replica or host has reported. It refuses a server whose start time differs from that of fresh replicas, and moves to another host of one timeline only after a replica has.
The first version let a new router take any host while its replicas were stale for a second. Its first choice among several hosts now needs a replica too, unless all other hosts answer as standbys.

**Test.** `TestOnlyTheFollowedPrimaryIsUsed`, `TestRouterDoesNotWriteToAFormerPrimaryOfTheSameTimeline`.
