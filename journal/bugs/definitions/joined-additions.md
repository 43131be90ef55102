# Each added column made the replica read all earlier ones

**Found by** an independent tester (a model). It remained after the primary [stopped repeating descriptions](descriptions-by-command.md).

**Symptom.** One transaction with 400 `ADD COLUMN` commands delayed a replica by 5.5 s, and one with 400 `CREATE INDEX` commands by 10.5 s.

**Cause.** Each reconciliation loads and decodes all columns and indexes of its table, or all labels of its enum.

**Fix.** Consecutive schema changes of one transaction are reconciled as one, as long as each entry creates a column, index or label, or repeats what is already known.
That is what one `ALTER TABLE` with several clauses sends. Any other entry, a row change, or a concurrent change of a type between two snapshots ends the run.

**Rejected.** Joining all kinds of change: the order of renames and drops matters. A cache of decoded descriptions leaves the quadratic reads.

**Tests.** `TestConsecutiveAdditionsAreReconciledTogether`, `TestJoinedAdditionsMatchThePrimary`. The first counted on a whole cluster at first, and failed under load:
a relay closes chunks by time, and only the payloads of one chunk are joined.

**Cost.** Up to three more lookups for a schema change that another one follows directly. The two loops then delayed the replica by 0.8 and 3.1 s.

**Open.** Other DDL is applied one command at a time, so enough commands in one transaction exceed any bound. On four heavily shared CPUs, with every statement of the store logged, 600 iterations took:

| Loop | Primary | Replica |
|---|---|---|
| `CREATE FUNCTION`, `REVOKE` | 6 s | 15 s |
| `CREATE TABLE AS`, `DROP TABLE` | 6 s | 18 s |
| `CREATE TABLE ... PARTITION OF` | 7 s | 21 s |
| `REFRESH MATERIALIZED VIEW` | 8 s | 49 s |

No statement dominates. Only with `REFRESH` did most of the costly ones slow down in the second half, presumably on the versions of the same catalog rows.
The work cannot leave the commit: a later snapshot must have all of its definitions, and applying them earlier would lock out readers for a transaction that may abort.
