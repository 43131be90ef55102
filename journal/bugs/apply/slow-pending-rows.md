# Pending rows with a costly index stalled all tables

**Found by** an independent tester (a model).

**Symptom.** `ADD COLUMN` and a backfill of 32,000 rows with a trigram index left every table stale for over 70 s.

**Cause.** The limit on the rows that one session applies at a commit counted rows and bytes, not time.

**Fix.** The commit writes pending rows in steps that start small, and measures them. After 3 s it defers the remaining rows of each slow table, which then catches up.
If a later schema change outdates those rows, the table is copied. A truncation discards them.

**Rejected.** Weighing the rows before the commit: a table that has not been written since a seed or since its last DDL has no measurement.

**Tests.** The cases `slow_rows*` of `TestWorkOfACommitIsBounded`.

**Cost.** That table is unreadable while it catches up or is copied.

**Open.** A recovery that completes a decided commit, and the replay of a store in memory, still apply all its pending rows.
