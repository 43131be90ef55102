# A short function could take an exclusive table lock

**Found by** the independent tests of 4bb018a (`function-takes-exclusive-table-lock.sh`).

**Symptom.** `LOCK ... IN EXCLUSIVE MODE` in a function succeeded, where a standby gives `25006`.

**Cause.** Only the monitor found such a lock, every 250 ms.

**Fix.** The store checks the session's locks before the query completes, if a function has the word `lock`, or the query is traced, as a `DO` block and computed SQL are.
A check after every query would take all partitions of the lock table each time. Refusing by the word would refuse a `LOCK` in a branch that does not run.

**Limit.** A lock that a handler's rollback has released is not seen. The function has then run further than on a standby, and its result is the primary's.

**Test.** `TestStoreGivesNoRightThatAStandbyWithholds`.
