# A read went backwards on a primary with a synchronous standby

**Found by** the independent tests of 4bb018a: `read-goes-backwards-on-primary-with-synchronous-standby`.

**How it showed.** A session read a row on a replica, and its next transaction neither found nor updated it.

**Cause.** The WAL decoder passes a commit once it is flushed. The primary shows it only after the standby's acknowledgment.

**Fix.** The relay holds such a commit briefly, and if the standby stalls, the router waits instead ([options](../../decisions/router/synchronous-standbys.md)). On pgoutput replicas already waited, so there the script's reads get `72000`.

**Test.** `TestWriteWaitsForACommitThatAwaitsAStandby`.
