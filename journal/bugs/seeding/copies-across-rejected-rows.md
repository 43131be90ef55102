# A rejected row restarted the copies of other tables

**Found by** an independent tester (a model): of four slow partitions, three were copied although they only had to catch up.

**Cause.** The copier ended with each run of apply, and the next run terminated its sessions. A running copy began again, and a catch-up became a copy.

**Fix.** After a rejected or slow row only the engine restarts. The copier waits for the next one, whose recovery spares its sessions and prepared transactions.
Each slow table has its own reason, so that two catch-ups from one position cannot take each other's tables.

**Test.** `TestLongCopiesNeitherDelayASmallOneNorRestart`.

**Cost.** None measured.

**Open.** Any other failure of apply, and an index entry that a copy itself cannot write, still restart all copies.
Each write of a value that only text can carry still copies its table, because the log has only the binary form, which the store cannot read.
