# Many commands on one object in one transaction took quadratic time

**Found by** an independent tester (a model).

**Symptom.** 100 `ATTACH PARTITION` commands refused all reads for 20 s, and 300 `ADD COLUMN` commands for 32 s.

**Cause.** Each command described all partitions, columns or labels that its *transaction* had written, and the replica reconciled each of them again.

**Fix.** On the primary, `ALTER TABLE` of a partitioned table leaves out the descendants whose rows precede its latest new partition, by their command ID. The replica skips an unchanged description
that the same transaction has written, in apply and in the preview. Views are exempt, because equal text can name other objects.
200 partitions then took 4.0 s on the primary and 6.7 s on the replica, where 200 plain `CREATE TABLE` commands took 1.4 s and 2.9 s.

**Failed attempt.** With the skip on the replica alone, 200 partitions still took 16 s on the primary and 15 s on the replica. A setting that marks the last described command was rejected: any role could forge it.

**Test.** `TestCommandsOfOneTransactionAreReconciledOnce`.

**Open.** The descriptions of columns and labels still repeated, until a [later fix](descriptions-by-command.md).
DDL is still applied serially, so enough commands in one transaction exceed any bound. 1,000 separate `ADD COLUMN` commits left the replica 5.2 s behind, and 3,000 `DROP ROLE` commits 0.4 s.
