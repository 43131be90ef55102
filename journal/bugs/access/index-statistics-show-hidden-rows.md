# pg_stats showed values that a policy hides

**Found by** the independent tests of 4bb018a (`row-index-statistics-show-values-that-policy-hides.sh`).

**Symptom.** The owner of a keyless table under `FORCE ROW LEVEL SECURITY`, or a member of `pg_read_all_data`, read a histogram of the hidden rows.

**Cause.** `pg_stats` applies no row security to an index's expressions, and a store has expression indexes that the primary lacks: its row index, and replica-only ones.

**Fix.** The store's `pg_stats` omits every index of a table whose row security applies to the caller. A statistics target of 0 would have left existing stores' statistics in place,
and cost replica-only indexes their estimates. The view also omits the primary's own expression indexes, which is stricter than a standby.

**Test.** `TestStoreGivesNoRightThatAStandbyWithholds`.
