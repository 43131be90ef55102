# A crash during a checkpoint lost a prepared transaction, and a second one brought it back

On PostgreSQL 18, a replica that was killed twice within seconds reported that `pg_xact/0000` "has changed within its first 3740 bytes", and seeded. No file had been damaged.

**Cause.** It is a bug of PostgreSQL 17 and 18, and the [file guard](damaged-commit-log.md) was right.

1. A checkpoint writes the file of a prepared transaction to `pg_twophase`, a few milliseconds before it updates the control file. The store is killed in between.
2. Recovery starts at the previous checkpoint. If the transaction began after that, `restoreTwoPhaseData` takes the file for a "future" one and removes it. But it computes the name again from the 32-bit ID,
   takes an ID above the next one for one of the previous epoch, and fails to remove `pg_twophase/FFFFFFFF00000439`.
3. Redo finds the file at the `PREPARE` record, and skips the record as already restored. The transaction is now neither prepared nor finished, and a checkpoint passes its ID.
4. The next start restores it from the file. The replica rolls it back, which changes a status that the guard has recorded as final.

The store's `log_min_messages` hides all three warnings. If the lost transaction had been decided, the replica would have [seeded after the first crash](../apply/lost-prepared-transaction.md).

**A second cause of seeds**, which PostgreSQL 18.7 fixes: the file is written in place. An interrupted write prevents the start with `incorrect size of file`, unless the file is a future one.

| Option | Verdict |
|---|---|
| Leave the aborted bit out of the guard's checksum | It hides the report, but still loses the transaction. |
| Remove the files from the control file's `NextXID` on | That value is too high in a backup, and after the redo of a later checkpoint's record. |
| Remove each file whose `PREPARE` record follows the redo point | Exact, but it reads all that WAL once more before each recovery. |
| **Remove the files from the next ID of the starting checkpoint's record on, and those whose size is a multiple of 8** | Chosen. The first is PostgreSQL's intended rule. A complete file ends with a checksum of 4 bytes, so the second finds an interrupted write. |

A file that damage has truncated is now treated like a missing one: a decided transaction is reported as lost, and an undecided one is applied again.

**Wrong guesses.** The guard's bounds hold for subtransactions, transactions that a crash aborted, a redo of `ZEROPAGE`, `TrimCLOG`, restartpoints and shutdown checkpoints. About 1,000 kills at random times did not reproduce the report.

**Measured.** On PostgreSQL 18.6, replicas applied segmented transactions beside forced checkpoints, and nearly half of the kills came as soon as a file appeared in `pg_twophase`.
Before the fix a replica reported the change after 4 kills. With the removal of future files, a replica on disk and one in memory took 276 kills, 123 of them at such a file, without a report or a seed. With both rules, three replicas on 17.10 took 267 kills, 106 of them at such a file, with the same result.

**Test.** `TestRecoveryKeepsTransactionsPreparedAfterItsCheckpoint`. Its future files are harmless before PostgreSQL 17.

**Cost.** One run of `pg_waldump` for one record, in a recovery that finds files in `pg_twophase`.

**Not covered.** A power loss that leaves an older transaction's file with its full size but without its content still causes a seed.
