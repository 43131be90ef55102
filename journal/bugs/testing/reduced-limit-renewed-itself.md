# The reduced limit for slow tables renewed itself

Found by an independent tester (a model), before any release had the bug. Under a load of commits with 0.8 s of CPU time each, one commit above 4 s caused 30 cancellations in 32 commits.

**Cause.** Each cancellation renewed [the reduced limit](../apply/many-slow-tables.md), including one that only this limit had caused.

**Fix.** A cancellation at a later position within 15 s restores the full limit instead.

**Test.** `TestLaterCommitDoesNotRenewTheReducedLimit`.

**Cost.** The commits in the slow one's batch, and one later commit, can still be cancelled needlessly: the tester's script had 6 cancellations in 31 commits. A second commit with many slow tables within those 15 s takes the full limit once more.
