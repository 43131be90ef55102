# A relay acknowledged synchronous commits

The [journal](../../decisions/sources/pgoutput-corrections.md) admitted it, and an independent tester (a model) listed it: after `synchronous_standby_names` became `*`, a relay's
status updates could release waiting commits for a second.

**Cause.** The updates that advance the slot, and the check of the setting, ran on separate timers.

**Fix.** A position is read, then the setting is checked, and then that position is sent once. So no commit that began to wait under `*` is acknowledged.
A replication client cannot opt out, so one window remains: a commit that already waits for another standby, with a reload between the check and its update.

**Test.** `TestConfirmAcknowledgesNoSynchronousCommit`.

**Cost.** The check runs twice a second instead of once, and a slot advances only while the check's connection works.
