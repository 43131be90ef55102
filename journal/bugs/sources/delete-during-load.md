# A delete during a load was lost

Found by an independent tester (a model). On the wal source, `CREATE TABLE AS`, `DELETE` and `ADD PRIMARY KEY` in one
transaction left the deleted rows on every replica, without a warning.

**Cause.** A delete from a table without a replica identity has no old row, so the decoder took it for a catalog record. It never
reached the code that drops the table's load, and the load was confirmed with all its inserts.

**Fix.** Any record on a load's file that the decoder does not log drops the load, and replicas copy the table. That also covers an
insert while the table has a column of an unsupported type. Reading suggested that this lost rows too, but its test case passed without the fix.
The decoder's state files have version 3, so that no resume point with a wrong load is used after the upgrade.

**Test.** `TestNoRowChangeIsLostInDecoding`: `delete_before_key` and `delete_in_savepoint` fail without the fix.
`TestGapsAndForeignHistories` used 3 as its unknown version, and now uses 4.

**Cost.** Such a table is copied, as the documents already said. The first start after the upgrade decodes open transactions again.
