# Definitions that could not be loaded stopped all reads

Found by an independent tester (a model). A ready replica refused every query if one function of a `SQL_ASCII` database had a Latin-1 byte, or if it had 1,500 wide views.

**Cause.** The gateway read all definitions as UTF-8, in one statement with a timeout of 5 s, and kept nothing after an error.

**Fix.** It reads names, sources and clauses as bytes, 64 definitions at a time, and keeps each batch.

**Test.** `TestDefinitionsAreLoadedInBatchesAndAsBytes`.

**Cost.** The first queries after a start wait for the whole load.
