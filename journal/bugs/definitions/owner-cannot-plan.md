# A seed failed if a table's owner could not plan its index

**Found by** an independent tester (a model), in [owner-code-on-primary](../access/owner-code-on-primary.md). A table above 16 MiB had an index on an SQL function
that names a schema on which the owner had no `USAGE`. Every seed failed with "permission denied for schema".

**Cause.** Ranges are planned as the owner, and the planner inlines the index's function.

**Fix.** `Reader.Describe` reads an empty range of a table with index or statistics expressions. If that fails, the table is one range, which plain `COPY` reads without the planner.

**Rejected.** Planning as Slipstream's role after the error: an owner can cause the error at will.

**Test.** `TestSeedReadsTableThatItsOwnerCannotPlan`.

**Cost.** One empty read for each large table with expressions. An affected table is read by one connection, under one lock.

**What remained.** A read that needs a query: see [unreadable-table](../seeding/unreadable-table.md).
