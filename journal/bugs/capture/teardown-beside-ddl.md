# Teardown made running DDL fail

**Found by** an independent tester (a model), with a `CREATE TABLE AS` that began before `teardown`.

**Symptom.** The statement failed at its end with "cache lookup failed for function", and its work was lost.

**Cause.** One transaction dropped the event triggers and their functions. A running command holds no lock on either, and takes the function's OID from an outdated cache.

**Fix.** A first transaction drops the event triggers, and with them the publications, which nothing would maintain any more.
Teardown then waits 1 s for every transaction that was open at that commit, and 10 s for those that hold a lock of DDL and are not idle. If one remains, it names the process and leaves the schema for a second run.

**Rejected.** Waiting for all open transactions: one long report would fail every teardown.

**A regression of this fix.** Another tester found that it took a `SERIALIZABLE` reader's predicate lock, and an idle transaction after `ANALYZE`, for running DDL.

**Cost.** Teardown takes a second longer beside an open transaction, and must be repeated after long DDL or a manual `VACUUM`.
By reading, a session that stays idle in a transaction throughout, has run DDL earlier, and continues with DDL can still get the error.

**Test.** `TestTeardownFailsNoRunningDDL`.
