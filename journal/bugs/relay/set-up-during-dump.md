# A relay that was upgraded during a dump wrote no heartbeats

**Found by** an independent tester (a model). A relay of 76adb19 was replaced while `pg_dump` ran. It wrote no heartbeat, even after the dump had ended.

**Cause.** The upgrade adds the columns of the staging publications to a table that the dump had locked. The set-up of a restart ran only once, and heartbeats need its new functions.

**Fix.** The relay repeats a failed set-up every 10 s. That alone left replicas stale until the dump ended. So set-up now omits those columns and publications while the table is locked,
and installs the rest. The relay tests the lock every 10 s, and repeats the set-up once it is free.

**Tests.** `TestSetupIsRepeatedAfterALockConflict`, and `TestRelayIsUpgradedDuringADump`, which failed without the second part.

**Cost.** Until the dump ends, an open transaction that has created a table delays other new tables, as in 76adb19. Each restart of a relay makes one more query.

**Remains.** An upgrade from d656498 waits for the dump, as it did in 76adb19: it adds columns that every audit needs, and changes replica identities.
