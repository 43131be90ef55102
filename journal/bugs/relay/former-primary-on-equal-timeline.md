# Nodes returned to a former primary with the same timeline number

**Found by** an independent tester (a model). A disk copy ran on a second listed host, or two standbys had been promoted in turn. The former primary booted again,
and a restart of the present one moved the relay back. It discarded its log, and the replica served 1,000 of 2,000 rows as fresh.

**Cause.** The [guard](former-primary.md) compared timeline numbers. The missing commits then looked like a restore.

**Fix.** A relay saves the hosts that it has left on a timeline. If it needs a new log after it has connected to one of them, it rejects that host for 10 s and tries again.
Removing the host that it followed last from the DSN ends this.

**A second attempt.** Another tester (a model) then had a replica seed, and copy a table, from the former primary while the present one answered. Replicas have no such record.
So while two listed servers are primaries of one timeline, no scan starts and no replica discards its store.

**Considered and dropped.** Rejecting such a host at each connection. Two hosts with shared storage, or two addresses of one server, return to each other on one timeline.
Comparing WAL positions fails too: the former primary can have written more.

**Test.** `TestRelayDoesNotReturnToAFormerPrimaryOfTheSameTimeline`.

**Cost.** A relay that has lost its slot while it returned to such a host needs that edit of the DSN.
A relay that was down during the move cannot know of it, and follows the former primary. A silent host delays each scan by 1 s.
