# The WAL decoder needed two walsenders

**Found by** an independent tester (a model).

**Symptom.** With exactly one free walsender, a restarted relay never streamed again, and `preflight` reported no problem.

**Cause.** `decodeStream` held its live connection while `findOpenTransactions` read the earlier WAL on a second one.

**Fix.** If the primary refuses the second connection with SQLSTATE 53300, the source closes the first for that pass. The open connection had also proved that the pass and
the stream read the same running server, so an ordinary connection takes over that job. A refused connection is tried for a second, because a closed walsender takes a moment to exit.

**Test.** `TestRelayReconnectsWithOneFreeWALSender`.

**Cost.** With one free walsender, a reconnection waits for that second.
