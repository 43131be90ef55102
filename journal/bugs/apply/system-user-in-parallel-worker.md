# system_user was NULL in a parallel worker

Found by an independent tester (a model). A filter through a parallel safe function counted 3,250 of 8,000 rows.

**Cause.** The function read the client file of its own process, and a worker has none.

**Fix.** It reads that of the leader.

**Test.** `TestSystemUserInParallelWorker`.

**Cost.** A lookup in `pg_stat_get_activity` for each call.
