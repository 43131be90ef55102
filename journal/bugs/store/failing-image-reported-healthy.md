# A failing image counted as healthy

An independent tester (a model) gave a store in memory a disk with room for only one image. `durable_lsn` stopped, and `status` exited with 0.

**Cause.** The health check ignored `store_medium.error`.

**Fix.** That error makes the replica unhealthy.

**Test.** `TestStatusFailsForAnImageThatCannotBeWritten`.

**Cost.** None.
