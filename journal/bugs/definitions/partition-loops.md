# A transaction with 1,000 partition commands stalled all reads

**Found by** the author of the [previous fix](mass-ddl.md).

**Causes and fixes.** The store's statement log and `perf` showed these:

| Cause | Fix |
|---|---|
| Each `ATTACH` and `DETACH` had its own reconciliation, which read all of the parent's links. | Consecutive ones share one. |
| Each new table, link and index had a savepoint, whose release visits all of the transaction's files, relations and locks. | From 16 tables on they share one. If a creation fails, the run is repeated with separate ones. |
| Each rename of one index was applied. | Only the last of consecutive ones is. |

Reading that code showed a wrong answer too. Joined commands used the first one's snapshot, so a `DETACH` was ignored if another transaction had attached that partition in between.
Each list of children now keeps its own snapshot.

**Tests.** `TestConsecutiveAttachmentsAndIndexRenamesAreReconciledTogether`, `TestNewTablesShareASavepointUntilOneFails`, `TestJoinedDetachmentSeesAConcurrentlyAttachedPartition`.

**Measured.** Seconds for 1,000 commands, with two indexes per partition. They are single runs on three CPUs, at a load average of 40 to 80. An asterisk marks a run with statement logging, which slows it down.

| Loop | Primary | Replica's delay before | After |
|---|---|---|---|
| `PARTITION OF` | 14 to 17 | 15*, 17, 24 | 13 |
| `ATTACH` | 27, 29 | 13* | 7.3 |
| `DETACH` | 16, 23 | 10* | 4.7 |
| `ALTER INDEX ... RENAME` | 2 | 5.1* | 0.1 |

**Cost.** A run with a table or index that the store cannot create does up to twice its work.

**Open.** PostgreSQL parses the bounds of all siblings for each `ATTACH`, which takes about 3 s in all. Hiding the siblings from it would lose the check for overlapping bounds, which matters under another collation library.
400 times `ADD COLUMN` with a row took 7.5 s*: each row needs its own statement with all earlier columns. 300 times `ADD ATTRIBUTE` took 8 s on the primary, which describes all earlier attributes again, and 2.1 s* on the replica. Neither was changed.
