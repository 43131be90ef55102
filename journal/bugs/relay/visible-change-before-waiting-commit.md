# An INSERT that awaited a synchronous standby made replicas stale

**Found by** an independent tester (a model). On pgoutput, with the synchronous standby down, an `INSERT` after an `ANALYZE` or DDL made replicas refuse all reads until the standby returned. Release 76adb19 served them.

**Cause.** The relay marks the first commit with rows after any change of its [probe](../sources/catalog-order-on-pgoutput.md), and the capture waited for each marked commit to become visible. So it did after a change of roles.

**Fix.** A change that the relay's snapshot or probe has seen is visible already. The capture then waits at most 100 ms for the marked commit.
It still waits for one whose locks show a write to a catalog, and after a failed check.

**Rejected.** Omitting the mark: with a healthy synchronous standby most commits are invisible when they are decoded, so their rows would precede a direct catalog write.

**Tests.** `TestCommitThatAwaitsAStandbyAfterAVisibleChangeIsPublished`. `TestCatalogWriteThatAwaitsAStandbyIsMarked` checks that the other captures still wait.

**Cost.** While the standby is down, each such mark delays publishing by 100 ms. DDL without event triggers that [keeps no lock on a catalog](catalog-write-awaiting-standby.md) is no longer held back by the chance of an earlier change.

[A later change](../../decisions/capture/probe-before-commit.md) replaces this check.
