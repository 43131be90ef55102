# A database at its connection limit failed teardown

**Found by** an independent tester (a model), with a role that is no superuser and another database with `CONNECTION LIMIT 0`.

**Symptom.** `teardown` removed nothing, so the stopped relay's slot kept retaining WAL. The fix that keeps other databases' slots had introduced this.

**Cause.** Teardown reads the claims on physical slots in every database, and failed on SQLSTATE 53300.

**Fix.** It skips such a database if its own database has a claim on each physical slot. Otherwise it still fails with that error, because the closed database can own the slot.

**Cost.** None.

**Test.** `TestTeardownBesideADatabaseAtItsConnectionLimit`.
