# A TRUNCATE ended a copy that a changed type required

Found by an independent tester (a model), before any release had the bug. On pgoutput, a transaction truncated and filled a table while another one renamed an enum's labels.
A replica that seeded from a peer or ran `resync` before the commit kept the outdated labels.

**Cause.** [A truncation ends a copy](truncate-during-copy.md) unless its reason says that rows can be outdated. A seed and `resync` replace that reason, and an excluded table never gets it.

**Fix.** Only the four reasons that never replace it let a truncation end the copy at once. Otherwise the truncation only records itself as the reason,
and that of a later transaction ends the copy. The later one has locked the table after the first one's commit, so any change of a type that overlaps its rows sets the reason again.
A table that becomes replicable at a replica's start has its own reason.

**Rejected.** The four reasons alone. A table that is truncated often would stay unreadable after a seed.

**Test.** `TestOnlyALaterTransactionEndsACopyWithAReplacedReason`.

**Cost.** Such a table is unreadable until its copy ends or it is truncated again. No truncation ends the copy of a partition that has rejected a row.
