# Dropping the leftover of an interrupted REINDEX refused its table

Found by an independent tester (a model). After a cancelled `REINDEX CONCURRENTLY`, `DROP INDEX t_pkey_ccold` made every replica empty and refuse the table.
The leftover of another index took the live one with it, and an `ALTER TABLE` before the drop gave the table two primary keys.

**Cause.** The swap brings no description, so the store knew the live index by the OID that the leftover has. The list of a table's indexes included invalid ones, which kept that description beside the new one.

**Fix.** The store ignores the drop of `NAME_ccold` if it knows that OID as `NAME`, which leaves the same state as a completed `REINDEX`. The list omits invalid indexes.

**Test.** `TestLeftoverOfInterruptedReindexIsNotTakenForItsSuccessor`.

**Cost.** None was measured. A table that is already refused needs any `ALTER TABLE`.
