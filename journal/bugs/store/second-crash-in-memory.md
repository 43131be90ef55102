# A second crash destroyed a store in memory

An independent tester (a model) killed a backend twice, with a `TRUNCATE` in between. Recovery ended with `PANIC: WAL contains references to invalid pages`.

**Cause.** Recovery by promotion ends without a checkpoint. The next one, again as a standby, checks for missing pages at the point of the first promotion,
before the record that removed the file. A store in memory has no page images that would recreate them.

**Fix.** If no checkpoint has followed a promotion and page images are off, the store runs ordinary crash recovery.

**Test.** `TestSecondCrashWithoutPageImagesRecovers`.

**Cost.** That second recovery waits for a checkpoint in memory.
