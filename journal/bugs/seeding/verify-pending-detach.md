# verify reported a pending detach as a difference

**Found by** a developer, on a tester's untried lead. After an interrupted `DETACH PARTITION CONCURRENTLY`, `verify` reported the partition's parent and bound on every replica, and advised a seed, which changes nothing.

**Cause.** The store detaches the partition as soon as the primary hides it from its parent. The primary's catalog keeps the link until `FINALIZE`.

**Fix.** `verify` ignores a link with `inhdetachpending`, and its bound.

**Test.** `TestVerifyAcceptsAPendingDetach` failed without the fix.

**Cost.** None. Until `FINALIZE`, a replica's `pg_inherits` still lacks that row.
