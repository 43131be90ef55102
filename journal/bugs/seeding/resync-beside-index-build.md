# resync failed while the replica built an index of its table

Found by an independent tester (a model). The command exited 1 with SQLSTATE 55P03 for as long as the build lasted.

**Cause.** The request runs between two commits, and so waits only 500 ms for its lock, which a concurrent index build holds.

**Fix.** It first terminates the sessions that build an index of its tables or vacuum them. That work starts again after the copy.

**Test.** `TestResyncPassesAReaderAndAnIndexBuild`.

**Cost.** None: the copy would have discarded the build.
