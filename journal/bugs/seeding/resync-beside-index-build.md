# resync failed while the replica built an index of its table

Found by an independent tester (a model). The command exited 1 with SQLSTATE 55P03 for as long as the build lasted.

**Cause.** The request runs between two commits, and so waits only 500 ms for its lock, which a concurrent index build holds.

**Fix.** It first terminates the sessions that build an index of its tables or vacuum them. That work starts again after the copy.

**A race remained.** Maintenance searches for work every 500 ms, and can start the terminated job again before the request has its lock. The test failed so in 1 of 2 runs in which random processes were stopped for up to 450 ms.
After a lock timeout the request now lets apply run for 1 s and tries again, at most ten times.

**Test.** `TestResyncPassesAReaderAndIndexMaintenance`, in which a lock outlasts the first attempt.

**Cost.** None: the copy would have discarded the build.
