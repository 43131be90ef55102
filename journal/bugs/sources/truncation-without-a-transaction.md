# One `TRUNCATE` stopped a relay's slot for good

Found by an independent tester (a model): `truncate-without-xid-stops-slot-for-good`. WAL grew until the primary invalidated the slot, and all replicas seeded.

**Cause.** A subtransaction that truncates a partitioned table without partitions, whose lock it already has, gets no transaction ID. The WAL decoder opened a transaction 0
for that record. Nothing ends it, each checkpoint waited for it, and resume points saved it.

**Fix.** The record is ignored, and so is a saved transaction 0.

**Test.** `TestTruncationWithoutATransactionIDDoesNotStopTheSlot`.
