# A label's rename failed after SET TRANSACTION READ ONLY

**Found by** earlier work, which documented it. The commit failed with `cannot execute INSERT in a read-only transaction`.

**Cause.** At the commit, capture waits for the writers of the type's tables, and then writes the list of those tables.

**Fix.** The command writes that list too. A read-only commit only takes the locks. Replicas copy every other table that uses the enum.

**Rejected.** PostgreSQL lets no function make the transaction writable again. A logical message is allowed, but neither source reads those.

**Test.** `TestReadOnlyCommitOfATypeChangeSucceeds` fails without the fix.

**Cost.** A table that another transaction creates between the rename and its commit is now always copied.

**Still open.** The read-only commit fails if a writer keeps one of the tables for 1 s, because it cannot request the table's copy.
