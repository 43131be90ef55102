# Each added column made the replica read all earlier ones

**Found by** an independent tester (a model). It remained after the primary [stopped repeating descriptions](descriptions-by-command.md).

**Symptom.** One transaction with 400 `ADD COLUMN` commands delayed a replica by 5.5 s, and one with 400 `CREATE INDEX` commands by 10.5 s.

**Cause.** Each reconciliation loads and decodes all columns and indexes of its table, or all labels of its enum.

**Fix.** Consecutive schema changes of one transaction are reconciled as one, as long as each entry creates a column, index or label, or repeats what is already known.
That is what one `ALTER TABLE` with several clauses sends. Any other entry, a row change, or a concurrent change of a type between two snapshots ends the run.

**Rejected.** Joining all kinds of change: the order of renames and drops matters. A cache of decoded descriptions leaves the quadratic reads.

**Test.** `TestConsecutiveAdditionsAreReconciledTogether`.

**Cost.** Up to three more lookups for a schema change that another one follows directly.

**Open.** Other DDL is applied one command at a time, at 5 to 20 ms each on a loaded machine. Enough commands in one transaction exceed any bound.
