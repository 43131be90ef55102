# Idle timeouts ended a session that kept pinging

**Found by** an independent tester (a model). A pool that pings with an empty query got `57P05` under `idle_session_timeout`. A failed transaction got that timeout instead of `idle_in_transaction_session_timeout`.

**Cause.** The gateway answers an empty query and a bare Sync itself, so the backend's timer ran on. It also rolled back a failed transaction at once, which left the backend outside one.

**Fix.** A group that has sent the backend nothing ends with a Sync. A failed transaction keeps an empty block, unless a savepoint can revive it.

**Test.** `TestBackendRunsTheIdleTimerOfItsClient`.

**Cost.** One round trip to the store for a ping, and for each error in a transaction.
