# A copy or seed took rows from a clone of the primary

**Found by** an independent tester (a model). A replica's `--primary` named a running disk copy, while its relay followed the real primary. `resync` or a seed stored the clone's rows, which were served as fresh. Release 76adb19 has the bug.

**Cause.** Only the system id, database and timeline tied a snapshot to the relay's log, and a disk copy shares all three.

**Fix.** The scanned server must store the nonce of a heartbeat that the relay has logged after the snapshot. Table copies check that once for each postmaster; a seed checks it beside its copy, and now stops at once if the check fails.

**Rejected.** Requiring only that the table of heartbeats changes: a clone with its own relay passes. Sending the primary's start time in the relay's reply: a following relay would keep an outdated one.

**Test.** `TestDiskCopyOfThePrimarySuppliesNoRows`.

**Cost.** The first table copy waits for one heartbeat. `verify` against the real primary finds rows that an earlier release took from a clone.
