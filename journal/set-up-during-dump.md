# A relay that was upgraded during a dump never recovered

**Found by** an independent tester (a model). A relay of 76adb19 was replaced while `pg_dump` ran. It wrote no heartbeat, even after the dump had ended.

**Cause.** The upgrade adds columns to a table that the dump had locked. The set-up of a restart ran only once, and heartbeats need its new functions.

**Fix.** The relay repeats the set-up every 10 s while it fails on a lock or on an unavailable primary.

**Test.** `TestSetupIsRepeatedAfterALockConflict`.

**Cost.** DDL can queue for 0.5 s behind each lock wait. The upgraded relay still writes no heartbeat until the dump ends.
