# Canceled and abandoned requests ran, or ran again

**Found by** the independent tests of 4bb018a, and the last row by a later test.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `cancel-request-is-lost-while-waiting-for-connection` | The statement ran to its end. | Nothing tested the flag between the grant of a connection and the write. | Each write follows a test, and a cancel request during the write is sent again. |
| `canceled-statement-runs-again-at-rollback` | `ROLLBACK` waited for the canceled statement. | The next group cleared the flag, and a replay ran the whole span. | A span that has got `57014` is never replayed. |
| `routed-write-commits-after-cancel-by-pid` | `pg_cancel_backend` returned false, and the write committed. | The process ID of a login is the router's own. | The router signals that session if it has the caller's role. |
| `routed-write-of-dead-client-commits` | The write ignored `client_connection_check_interval`. | During a request nothing read the client's socket. | A watchdog passes the end of the stream on, and drops what is unsent. |
| `haproxy-sends-cancel-request-to-other-router` | After a rolling restart a canceled `DELETE` committed. | `balance source` returns an address to its first router. | `deploy/haproxy.cfg` has a stick table. |

**Still open.** A router ignores the cancel key and the process ID of another router's session. With one router for each client address, that takes a failed health check.
`pg_backend_pid()` remains that of the current backend, because applications join it with `pg_locks`. So signaling a primary's backend does not cancel its session's read on a replica.

**Tests.** `TestRequestsOnReplicas` (cancel while waiting, canceled statement, signal), `TestRequestsOnThePrimary` (signal, dead client), `TestHAProxyBeforeRouters`, and the generator "faults".
