# Large objects delayed heartbeats

**Found by** an independent tester (a model). With 8 million large objects, an idle replica on pgoutput refused 16 to 18 of 20 reads with `max_staleness = 0`.

**Cause.** The check for `REASSIGN OWNED` before each heartbeat excluded large objects with `<>`, which read all their rows of `pg_shdepend`.

**Fix.** It reads the two index ranges beside those rows. The hash keeps its value, so an upgrade describes nothing again.

**Test.** `TestOwnerChecksReadNoRowOfALargeObject` counts the rows read.

**Open.** On PostgreSQL 15, the wal source's check of roles reads those rows too, until `pg_shdepend` is analyzed. A redundant range condition did not change that plan.

**Cost.** None is known.
