# A READ ONLY transaction saw two states after it fell back

Found by a test of clients (`read-only-transaction-sees-two-states-on-fallback`). Two balances with a constant total of 100 both read 100 while the relay was paused.

**Cause.** A replica gives a transaction one snapshot. `--primary-fallback` sent its `BEGIN READ ONLY` unchanged, so the primary used `READ COMMITTED`.

**Fix.** In a span that falls back, a `BEGIN READ ONLY` without a level gets `REPEATABLE READ`. A stated level is kept. So is the text of a `BEGIN` that an earlier transaction has prepared.

**Test.** `TestRoleWritesAndFallback`.
