# teardown and repairs could fail pg_dump --jobs

**Found by** an independent tester (a model), by reading.

**Cause.** `DROP TABLE` waited for up to 500 ms behind the dump's locks on Slipstream's tables. A worker of the dump takes its lock with `NOWAIT`, and fails behind any waiter.

**Fix.** Both check for a reader's lock on `commit_call`, which only a dump takes, and do not request their locks then. `teardown` checks before it removes anything.

**Test.** `TestTeardownAndRepairJoinNoLockQueueBehindADump`.
