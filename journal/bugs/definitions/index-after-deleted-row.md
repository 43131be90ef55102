# A deleted row kept an index from being replicated

Found by an independent tester (a model). After a `DELETE` or `TRUNCATE`, an index on `reference::int` was missing on replicas for good, because an earlier row had no integer.

**Cause.** Apply builds a small table's index in its transaction. Such a build also evaluates the deleted rows that a published snapshot retains, and its failure was final.

**Fix.** After that failure on a table with pages, the index is left to the background build, which sees only live rows.

**Test.** `TestDeletedRowDoesNotPreventAnIndex`.

**Cost.** An index that cannot be built is tried twice, and `status` lists it later.
