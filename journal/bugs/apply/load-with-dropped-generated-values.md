# A catch-up replaced a load's generated values without comparing them

Found by an independent tester (a model), from a needless copy that had vanished without a fix. After `SET LOGGED`, or a rewrite of a new table,
a replica on the WAL decoder served 1.256 where the primary had 1.300. The table had a composite column, and a generated `numeric` whose type had been widened.

**Cause.** A load's rows include the primary's generated values, which can be older than their expression. A shadow table or a copy compares them with the store's.
A load that has no shadow table, or overflows it, goes to a catch-up instead. That used to reject the wider rows, and so fell back to a copy by accident.
`change.Projection`, made for pgoutput on PostgreSQL 18, recognizes the same layout, so the catch-up dropped the values and the store computed its own.

**Fix.** A table with a stored generated column is copied if the commit omits rows of its load.

**Rejected.**
- Projecting only the tables whose publication sends generated columns: those have loads too.
- A flag for the load's own rows, to spare a load that is followed by other writes: the remainder of a cut-off stream would need it as well.

**Wrong guess.** The vanished copy was taken for a gain, and its expected failure was deleted. It is back in `TestKnownNeedlessCopies`.

**Test.** `TestLoadWithoutShadowTableHasItsGeneratedValuesCompared`.
