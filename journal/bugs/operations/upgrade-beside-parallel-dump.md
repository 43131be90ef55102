# A relay's upgrade failed a parallel dump

**Found by** an independent tester (a model). `pg_dump --jobs` failed with `could not obtain lock`.

**Cause.** The upgrade adds columns to `capture_state`, and waited in that lock's queue behind the dump. A worker of the dump locks each table with `NOWAIT`, which fails behind a waiter.

**Fix.** The upgrade polls for the lock.

**Test.** `TestUpgradeJoinsNoLockQueueBehindADump` failed without the fix.

**Cost.** An upgrade can need more attempts while other relays keep the table busy.
