# Repeated runs under CPU contention, and a review of the newest code

## Problem

One random test failed in 4% of its runs under CPU contention, from defects that single runs had hidden. The rest of the suite could hide more, and early inserts,
table copies without a slot, the heartbeat schedule and the gateway's loops had been read by nobody but their authors.

## Defects

Repeating the existing tests found none in the product. Reading found three, and a session with `pgbench` on a cluster with default settings found the fourth.

| Defect | Cause | Why no test saw it | Test |
|---|---|---|---|
| A copy's catch-up inserted rows into the table that had taken the copied table's name | `guardedSession` embeds `apply.Session`, so the new method `CommitInserts` committed without the guard | The stress test's writers inserted single rows, which get no insert lane | `TestTableCopyNeverWritesTheTableThatTakesItsName/early_inserts` |
| A copy truncated that other table | The loader checked the name under a table lock. Renaming a schema takes none, and `TRUNCATE` resolves its name again after a lock wait | Only tables were swapped, never schemas | The same, `/truncation` |
| A copy truncated a table that had become ready | A table that is empty when it regains its key needs no copy. The loader compared generations only before it began | No test changed a key during a copy | `TestTableCopyNeverWritesATableThatHasBecomeReady` |
| A `VACUUM` that shortened a table caused a seed | The file guard named WAL segments as if they had 16 MB, and new stores have 64 MB | Every cluster test sets `max_wal_size`, which selects 16 MB | `TestFileGuardFindsTruncationsWithAnyWALSegmentSize` |

The first three left wrong rows in a readable table, with no error.

For the schema rename, comparing the name again after the write would miss two swaps. The loader instead asks `pg_locks` whether its transaction holds a write lock on the intended table.
For the catch-up, turning early inserts off would also have worked, but they are what lets it overtake a table that is being filled.

`TestLaggingReplicaReleasesTheSnapshotOfACopy` failed once because its premise had become false. It expected every snapshot to lie after a paused relay's position, but an ordinary
snapshot writes no WAL. It now commits a row after the pause, and asserts the same.

## Runs

Each run was one test in its own process, with the race detector, on three cores that it shared with at least two other runs. A build overlay added a random offset to every fixed seed.
There were 2,239 runs of 279 tests, each at least twice: 616 on PostgreSQL 14, 865 on 18 and 758 on 15 to 17. After the fourth defect the cluster tests ran with the default WAL segments.

| Test | Runs | Failures |
|---|---|---|
| `TestSeededInterleavings` (150 seeds a run) | 12 | 0 |
| `TestRandomWorkloadEqualsPgoutputAndTables` | 19 | 0 |
| `TestSubscribersGetExactlyTheLaterTransactionsUnderFaults` (4 seeds) | 20 | 0 |
| `TestReaderAtAnyPositionGetsExactlyTheLaterTransactions` | 4 | 0 |
| `TestAssemblerMatchesModel` | 9 | 0 |
| `TestResponsesMatchADirectConnection` (60 seeds) | 7 | 0 |
| `TestSessionsLoseNoDataWhileTheyMove` | 28 | 0 |
| `TestHandoffStress`, on the model and on a server | 10 | 0 |
| `TestPositionMatchesRowsUnderLoad` | 14 | 0 |
| `TestTableSnapshotMatchesItsPositionBesideAnOpenTransaction` | 7 | 1: the sources were replaced during its build |
| `TestTableCopyKeepsPrefixUnderLoad` | 9 | 0 |
| `TestPromisesHoldUnderFaults` | 7 | 1: no verdict within the runner's 145 s |
| `TestCopiesUnderStress` (40 s) | 13 | 0 |
| `TestKeyTypesUnderStress` (60 s, no race detector; 13 runs beside `TestCopiesUnderStress`) | 19 | 3: two defects of the new test, and one build as above |
| `TestLaggingReplicaReleasesTheSnapshotOfACopy` | 2 | 1: see above |
| `TestAttachingToAnExistingPrimary` | 9 | 1: a PostgreSQL 16 without ICU, which the test now detects |
| All others | 2,050 | 0 |

The runs of `TestKeyTypesUnderStress` had 688 faults and 25,521 ledger checks. These counts are too small to exclude a failure rate of 4% in any single test.
Each of the 27 fuzz targets ran for 20 s or more and found no failing input. `FuzzDecoder` and `FuzzMessages` are slow, and executed only 1,563 and 3,043 inputs.

## Wrong guesses

- A replica identity index with another collation than its column would let two connections write equal keys. Such a table is not replicated.
- Keys that are equal but have other bytes (`1.0` and `1.00`, `citext`, nondeterministic collations) would break early inserts or their undo. `TestKeyTypesUnderStress` found nothing.
- Sessions that are killed on a loop would leak descriptors or leave a backend pinned. After 40 killed `pgbench` runs no thread or backend was pinned and the goroutine count was back at its first value.
- `FuzzHandshake` seemed to hang. The fuzzing engine had killed a worker inside `Server.Kill`, whose stopped backends kept the engine's pipe open. Use `-fuzzminimizetime 1x` for the gateway's targets.
