# Creating a table read the deleted rows of earlier staged tables

**Found by** `TestCaptureReadsOnlyTouchedObjects` on PostgreSQL 15. Its count grew by 288 rows before [the owner's dump](../access/dump-by-owner.md) and by 385 after it, above the limit of 300.

**Cause.** 200 of them were deleted rows of the first staging publication, which a slot retained and the search for an empty publication read. Why that commit added the other 97 was not found.

**Fix.** A session uses the staging publications in rotation, and stops at the first empty one. The growth is now 199 on 15, and about 90 on 16 and 18.

**Wrong guesses.** The lookups of a table's publications, and a bitmap scan that marks no dead entries. Neither change moved the count.

**Cost.** None is known. A new session still starts with the first publication, and reads its retained rows.
