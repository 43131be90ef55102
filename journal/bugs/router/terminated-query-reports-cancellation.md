# A terminated query reported a cancellation

Found by [pgx's test suite](../../decisions/router/pgx-test-suite.md), in `TestFatalRxError`.

**Symptom.** After `pg_terminate_backend` of a routed session with a running query, its client got the error `57014` and a ReadyForQuery. The connection looked usable until its next request.

**Cause.** The router stops the query with a cancel request, and relayed that error before it ended the session.

**Fix.** It delivers the earlier responses, and then ends the session with `57P01` instead.

**Test.** `TestRequestsOnReplicas/signal`.
