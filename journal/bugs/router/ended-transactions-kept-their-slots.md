# Ended transactions kept a pool full

**Found by** the independent tests of 4bb018a: `ended-idle-transactions-keep-pool-full`. A review found the same for the primary.

**How it showed.** Every request got `53300`, although `idle_in_transaction_session_timeout` had ended all of the pool's backends.

**Cause.** While a session waited for its client, nothing read its connection.

**Fix.** Every 100 ms a watchdog polls the borrowed connections, and frees the slots of those that their server has closed. The session keeps the socket, and reads the server's error at its next request.

**Tests.** `TestRequestsOnReplicas` and `TestRequestsOnThePrimary` (ended transaction).
