# A loop of grants, columns, labels or indexes took quadratic time

**Found by** an independent tester (a model), for columns. Timing 13 kinds of loop at 100 and 400 commands found the others.

**Symptom.** One transaction with 400 times `CREATE FUNCTION` and `REVOKE` stalled a replica for 65 s, and one with 400 column grants for 59 s. 400 `CREATE INDEX` commands took 24 s on the primary.

**Cause.** Each command described all privileges, columns, labels or indexes that its *transaction* had written. The [first fix](repeated-descriptions.md) covered only partitions on the primary.

**Fix.** A command describes the catalog rows from its own first command ID on. `CREATE INDEX` and `ALTER TYPE` derive that ID from the rows that they have written.
`ALTER TABLE`, `GRANT` and `REVOKE` insert a marker row at their start, and delete it at their end. Only Slipstream's role can write it, and it has the call depth,
so a function that the command runs cannot substitute a later one. Without a marker, the command describes all rows as before. The replica also skips unchanged privileges.

**Rejected.** A setting with the command ID can be forged. A new table or sequence for it would look like an alteration to a relay of the previous release.

**Test.** `TestCommandDescribesOnlyItsOwnRows`.

**Cost.** One inserted and deleted row for each such command that is not the first write of its transaction.
On four shared CPUs the two loops of grants then delayed the replica by 7.4 and 4.3 s, and the indexes took 3.7 s on the primary.

**Open.** Loops of `ALTER INDEX`, `CREATE UNIQUE INDEX`, `CREATE STATISTICS` and `ADD ATTRIBUTE` on one object still repeat descriptions.
