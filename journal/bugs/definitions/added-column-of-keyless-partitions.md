# ADD COLUMN made keyless partitions unreadable

Found by an independent tester (a model), as a regression against 76adb19. Two `ADD COLUMN` commands on eight keyless partitions of 18 MiB had four of them copied.

**Cause.** Apply replaced the row index of each table up to 32 MiB, to hash the new column. After 64 MiB of builds in one transaction, a new index stays empty above 1 MiB.
Its table then catches up, and the next command turns that into a copy.

**Fix.** A table above 1 MiB keeps its index. That is the lowest limit of any transaction, so no usable index is replaced by an empty one, and all sessions decide alike.

**Test.** `TestAddedColumnLeavesNoRowIndexEmpty`.

**Cost.** A statement on a table of 1 to 32 MiB reads all rows that differ only in added columns, as on a larger one.

**Not fixed.** Dropping a column drops the index, so a large table catches up, and a further command has it copied. Since the index [hashes more types](../apply/keyless-row-lookup.md),
that also holds for a `json` or array column. Leaving those out again would bring back the stall of all tables.
