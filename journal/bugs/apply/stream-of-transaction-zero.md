# A stream of transaction 0 started a new log

**Found by** the differential test, twice, on PostgreSQL 15 with pgoutput and without a fault. A Stream Start named transaction 0, and all replicas seeded.

**Cause.** `TRUNCATE` of a partitioned table without partitions writes no catalog row, and gets a transaction ID only from taking `ACCESS EXCLUSIVE`. In a new subtransaction that already has the lock, it gets none.
The walsender queues the record under transaction 0, and streams that once it is the largest. It has no status, which the relay took for a truncated commit log, and so for a gap.

**Fix.** The relay ignores that stream, which has no rows. The analysis and the fix come from an earlier submission that CI refused. Its wrong guess was the repeated decoding beside which the error first appeared.

**Test.** `TestTruncationWithoutATransactionIDIsIgnored` fails on 15 without the fix. The two seeds of the differential test were not run again. The fix costs nothing.
