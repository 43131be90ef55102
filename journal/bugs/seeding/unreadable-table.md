# One table that the primary would not read failed every seed

**Found by** an independent tester (a model), as the rest of [owner-cannot-plan](../definitions/owner-cannot-plan.md). A materialized view, or a table with an `xml` or stored generated
column, needs a query. If its owner lacked `USAGE` on a schema or `EXECUTE` on a function that an index uses, no replica could seed. Nor could one under `temp_file_limit`,
if a range's rows exceeded 64 MB, or beside a table whose row-level security applies to Slipstream's role.

**Causes.** The loader took every error of class 42 for a failure of the whole attempt. The owner's function stood in `FROM`, which materializes its result.

**Fix.** The function stands in the select list, and streams. An error that lies in a table's privileges or expressions is `ErrTableUnreadable`: the seed goes on, the table's
own copy then refuses it with the primary's message, and `verify` reports it as unverified.

**Rejected.** Granting the owner the missing privilege in the rolled-back transaction: its code would run with it. Reading without the planner: plain `COPY` rejects generated
columns and materialized views, and changes an `xml` declaration. Such an owner cannot `ANALYZE`, `REINDEX` or `REFRESH` the relation on the primary either.

**Tests.** `TestUnreadableTableDoesNotFailSeed`. `TestRowSecurityFailsTheCopyOfItsTable` replaces a test that expected the whole seed to fail.

**Cost.** After the grant, the table needs `slipstream resync`. The speed of the streaming call was not measured.

**What remains.** An indexed function that never returns fails the seed's attempt by its timeout.
