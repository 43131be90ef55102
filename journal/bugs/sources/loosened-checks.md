# Checks that were loosened or blind

**Found by** an independent reviewer (a model), who read the history of the checker and the journal of 76adb19.

| Check | Was | Is |
|---|---|---|
| Retained WAL | 90 s. The bound of 15 s applies to a slot's confirmed position, and both date from the checker's first commit. But a physical slot has no such position, so the wal source escaped it. | 15 s for the relay's durable position, and 45 s of retained WAL plus open transactions. 15 s of retained WAL is impossible: PostgreSQL logs a restart point only every 15 s. |
| A killed store or backend | A restore from memory was excused, and applying old commits again counted as progress. | As a hang: a new position within 10 s. `go test` keeps the earlier rule, because a recovery's time depends on the machine. |
| Errors before a first answer (c2cef83) | All were accepted. | Only `57P03`, and only in `chaos observe`. |
| Seeds | One relay's loss of data excused any seed in that episode. | Each of the replica's relays must have lost data, or have been down for 30 s. |
| A reader's deadlock (6caf1d7) | It became `40001`, or a silent retry. | The replica counts it and logs the cycle, and the checker judges the count. None was reported. |
| Missing objects in the differential test (f21446d) | An ambiguous view and an index on a renamed function were accepted. | Neither is. The index is built now; the view is a known issue. |
| `TestRandomSavepointsAgainstDDL` | It rarely or never noticed the removal of three rules. | Six aimed rounds follow the random ones. With 3 random rounds, both seeds noticed each of five removed rules. No stream test notices the removal of the rule "overlaps the transaction's own DDL"; a later rule covers the tested cases. |
| Random changes of relay | They missed 3 of 6 planted defects. | With `TestRandomReplaysOfRepeatedChanges`, those three fail 48, 43 and 2 of 150 seeds, and the other three fail too. |

The four violations of seed 6002 were writes that a primary refused during its own crash recovery, so the corrected fault file stands. That run needs virtual machines, and was not repeated.

## What then failed

- **A slot retained 46 s of WAL**, on the wal source and saturated CPUs. By reading: after a slow save, the decoder waited up to 30 s before its next checkpoint. It now waits at most 10 s, which triples the CPU time
  of saves that take 0.6 s or more. `TestSlowSaveDelaysTheNextCheckpointByLessThanTheSlotBound` fails without that. The overloaded run was not repeated.
- **A killed store stalled for 10.7 s**, in 1 of 41 kills of stores and backends. Its redo got a sixth of a CPU, so that run does not decide the bound.
- Two runs of `test/faults` missed the unchanged bound of 60 s by up to 32 s, with six clusters on four CPUs.
