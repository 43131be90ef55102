# A seed renumbered columns

**Found by** an independent tester (a model). After a seed, `attnum` and `ordinal_position` of a table with a dropped column were lower than on the primary, and than on a replica that had followed the drop.

**Cause.** The store created each relation with only its live columns.

**Fix.** It creates and drops a column for each gap, in tables and composite types. For a dropped last column, the primary or the peer adds the optional field `minAttributeCount` to a seed, so later columns get the right numbers too.

**Rejected.** Filling the gap at the next `ADD COLUMN` would recurse to partitions, whose gaps can differ.

**Test.** `TestSeedKeepsColumnNumbers` failed without the fix.

**Cost.** One `ALTER` in a seed for each such relation; it was not timed. A store that an earlier release has seeded keeps its numbers until its next seed. The placeholder of a table that the store cannot create has no gaps.
