# Rows kept an earlier transaction's identity value

Found by an independent tester (a model): `renumbered-identity-keeps-intermediate-values`. After the usual two passes that renumber an identity column, 31,517 of 200,000 rows were wrong for good, with default flags and no fault.

**Cause.** An update that has nothing to assign but a `GENERATED ALWAYS` identity became a plain `SELECT` for the rows whose value was equal. A worker that ran ahead of the first pass
compared with the row from before it, and did nothing. Running ahead is safe only because a lock conflict undoes such work, and this statement took no lock.

**Fix.** It locks those rows. The rule: a statement whose effect depends on what it reads locks what it reads.

**Test.** `TestLogOrderDiffersFromLockOrder/*/stream_locks_row_that_keeps_its_identity`.
