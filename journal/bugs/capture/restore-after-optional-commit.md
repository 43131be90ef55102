# A restore went unnoticed after a commit without a time

**Found by** a developer (a model), by reading the [fix for restored primaries](restored-primary.md).

**Symptom.** The primary was restored from a disk copy while a node's last commit had no time. Replicas kept the lost commits.
That applied to a wholly rolled-back stream, a role change or catalog write on wal, a seed from a peer, and a seed during which every relay was down.

**Cause.** Another relay's log can lack such a commit, so it could not be compared. A seed waited 5 s for a heartbeat, and then went on without one.
A heartbeat that came late proved nothing either: it could be of the restored primary.

**Fix.** Such a commit is marked as optional and keeps its time. A subscriber and pgoutput compare the last commit before it, and require that no other follows through their position.
The WAL decoder compares the commit itself. A catalog write with rows in the same transaction is not optional. A seed from a peer takes the peer's commit time.
A seed from the primary waits for its heartbeat, and then requires the start time that the primary had at the snapshot.

**Considered and dropped.** Waiting for the heartbeat before the copy begins: a lagging relay would then hold a snapshot open on the primary.
Letting an optional commit inherit the previous time in the log: the decoder's checkpoint can be past that earlier commit.

**Tests.** `TestSubscriberAfterAnOptionalCommit`, `TestBothSourcesNoticeARestoreAfterAnOptionalCommit`, `TestRestoreBeforeTheFirstHeartbeatAfterASeedIsNoticed`.

**Cost.** A seed from the primary ends only once a relay has passed its snapshot, and is repeated if the primary restarts before that.
A relay whose log has no other commit before the subscriber's position cannot compare, and relies on the subscriber's last heartbeat.
