# Equal rows of a keyless table counted as different if an array once had a NULL

Found by an independent tester (a model). Deleting two such rows gave `DELETE affected 1 rows; expected 2`, and a seed.

**Cause.** An array keeps its null bitmap, and is sent with a flag for it that the store drops. Apply counted rows by their bytes,
and both chose the same row of the store. They could also go to two sessions.

**Fix.** The statement adds up the counts of rows that are equal in the store. The hash that divides rows among sessions ignores the flag, at any depth.

**Test.** `TestEncodedValuesAreComparedByTheirMeaning`, case `array_flags`.

**Cost.** A delete from a keyless table with a container column sorts its rows, which was not measured. If the table also has an `xml`
or `tsquery` column, the counts are not added, and such rows cost a copy of the table.
