# A role escaped the check at a later demand

Found by an independent tester (a model). A session got a role after its `REVOKE` had committed, and kept it under a later `min_lsn`.

**Cause.** The next catalog setting replaced the record of that assignment. A role from a query or the startup message had no record.

**Fix.** `noteRoleAssignment` merges the records, keeping the oldest catalog revision. Queries that may set the role, and logins that do, have one too.

**Test.** `TestLaterDemandChecksARoleOfAnyOrigin`.

**Cost.** Such a session runs one more check after a schema change. It can get `42501` for a revoked role that PostgreSQL would let it keep.
