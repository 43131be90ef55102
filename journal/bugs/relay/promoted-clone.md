# One start with an address of a promoted clone disabled a replica for good

An independent tester (a model) started a replica once with the `--relay` or the `--primary` of a promoted base backup, which has the same system id and database OID.
With that relay the replica deleted its store. After either flag was corrected, it took its own primary for a former one until its data directory was emptied.

**Cause.** `timeline.json`, from the [fix for former primaries](former-primary.md), kept a timeline whichever server had reported it.
And the check before a seed asked `--primary` only about a relay of another database.

**Fix.** The file lists the hosts and relays that reported each timeline. A starting node forgets a timeline if none of them is still configured,
unless its own store or log has been on it. A replica keeps its store if its relay is on a later timeline than the primary that `--primary` reaches.

**Considered and dropped.** Keeping the store whenever `--primary` is unreachable. That would block a seed from a peer after a real failover, so it is kept only if no peer exists either.

**Tests.** `TestRelayOfAPromotedCloneKeepsTheStore`, `TestTimelineOfAnUnconfiguredSourceIsForgotten`.

**Cost.** A seed after a change of timeline first connects to the primary, for at most 5 s. A store or log that has followed the clone still needs
an empty data directory, because that cannot be told from a failover.
