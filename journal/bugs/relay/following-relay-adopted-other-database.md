# A following relay adopted another database

**Found by** the independent tests of 4bb018a: `following-relay-adopts-other-installation`.

**How it showed.** A relay of another database took over one of its two upstream addresses. After a restart it discarded its log, and its replicas stayed stale.

**Cause.** A hold took the first reply, or the highest timeline of any system.

**Fix.** Its holds prefer the database of its log, and accept another only if every upstream relay reports one.

**Test.** `TestHoldAdoptsAnotherDatabaseOnlyIfEveryRelayHasIt`.
