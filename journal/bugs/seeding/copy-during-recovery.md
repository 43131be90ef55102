# A copy that began during recovery lost a backfill

Found by the independent tests of 4bb018a: `apply/copy-during-recovery-of-deferral-loses-backfill`.

**Symptom.** A new column stayed `NULL` for good.

**Cause.** `GetCommitted` returned the decided position while recovery was still applying pending and deferred changes. A waiting copy took that as proof that the store had
the definitions of its snapshot, read the earlier columns, and began its catch-up after the backfill.

**Fix.** `GetCommitted` is 0 until recovery has ended. Copies keep the last position of the previous engine meanwhile, and nothing is reported as durable.
Independently, a copy compares its source's columns with the store's.

**Test.** The model tests of `internal/apply` check the position at each recovery that has pending changes.
