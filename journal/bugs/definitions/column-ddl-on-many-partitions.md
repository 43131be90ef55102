# Ten commands on a table with 365 partitions stalled all reads

**Found by** an independent tester (a model). Five times `ADD COLUMN ... DEFAULT` and `DROP DEFAULT` in one transaction refused the reads of all tables for 40 to 54 s on a loaded machine.

**Cause.** A reconciliation runs about 15 statements on the store for each partition, and none of them dominates. A change of a default ended a run of joined commands, and so did every 2 MB of descriptions, which is two commands here.

**Fix.** Changes of a column's default, `NOT NULL` and statistics settings join the run, unless their description shows a conversion without event triggers. Apply passes on up to 16 MB of descriptions together.
The primary reads the earlier versions of a command's columns in one subtransaction, where it had one for each column and relation.

**Tests.** `TestConsecutiveColumnPropertyChangesAreReconciledTogether`, `TestCatalogReadCountOfACommandIsIndependentOfPartitionCount`, `TestConversionWithoutTriggersBetweenColumnPropertyChangesIsFound`.

**Cost.** Apply holds up to 16 MB of descriptions, and their parsed form.

**Measured.** Single runs on three CPUs of a machine with a load average of about 100. The replica's delay fell from 28 s to 4.9 s, and its store's CPU time from 13.7 s to 3.4 s.
The primary's CPU time fell from 6.8 s to 5.8 s. With release 76adb19, which collects no evidence of hidden conversions, it is 3.3 s.

**Open.** Other commands still count once for each partition. With 365 partitions, five `RENAME COLUMN` or `DROP COLUMN` delayed the replica by 6 s, five `DROP INDEX` with `DROP POLICY` by 14 s, and five `ALTER COLUMN TYPE` by 19 s.
