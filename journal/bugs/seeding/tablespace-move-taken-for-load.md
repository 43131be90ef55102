# A file that SET TABLESPACE had copied was taken for a load

Found by an independent tester (a model). After `SET TABLESPACE`, an insert and `ADD PRIMARY KEY` in one transaction, a replica on the wal source had 1 of 1,000 rows.

**Cause.** A load begins with an insert at item (0,1) of a file that its transaction has created. `SET TABLESPACE` creates a file too, but copies
the old pages into it, and a vacuumed first item is free again.

**Fix.** The replayed `pg_class` row is marked when its tablespace changes and its new file is not that of a rewrite's transient table. A marked file has no load.
The mark is part of the checkpoint. Comparing the tablespaces of the row's versions, as first proposed, would miss a move to another tablespace and back.

**Test.** `TestNoRowChangeIsLostInDecoding`: `tablespace` and `tablespace_and_back`.

**Cost.** Such a table is copied.
