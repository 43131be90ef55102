# An integer key on a table with much TOAST led to a copy

Found by an independent tester (a model). The new key made a table of 6,000 rows catch up, and the next DDL copied it.

**Cause.** The limit for a build inside a commit counted TOAST that the build does not read.

**Fix.** For a key of fixed-length columns only the heap counts, unless the transaction has already left an index unfilled.

**Test.** `TestToastSizeCountsOnlyForIndexesThatCanReadIt`.
