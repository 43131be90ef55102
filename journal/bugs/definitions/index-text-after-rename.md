# The rename of a function made replicas lose its indexes

Found by an independent tester (a model).

**Symptom.** After `ALTER FUNCTION ... RENAME`, an index that called the function was missing permanently.

**Cause.** The new name counted as a new body, so the index was discarded. It was then built from its stored text, which had the old name. Renamed schemas, types and collations left such text too.

**Fix.** A new name is no new body. At a rename, the store parses the affected texts as indexes of empty tables, and deparses them afterwards. That also covers indexes that are not built yet.

The first version searched all index descriptions, which `TestDDLReadsNoRowsOfOtherTables` rejected. A partial index now limits the search.

**Test.** `TestIndexesFollowRenamedObjects`.

**Cost.** A rename creates and drops an empty table for each affected index.
