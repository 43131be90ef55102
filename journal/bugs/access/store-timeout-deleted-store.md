# A short transaction timeout deleted a store

**Found by** an independent tester (a model), with `--store-setting transaction_timeout=1`, which means 1 ms.

**Symptom.** One start with that setting caused a seed.

**Cause.** The timer runs during a backend's start, before the session turns it off. SQLSTATE 25P04 counted as a permanent failure.

**Fix.** 25P04 and 25P03, the timeouts of a transaction, are transient.

**Cost.** None. With such a value, the replica retries until the operator corrects it.

**Test.** `TestSessionTimeoutIsNotPermanent`.
