# Three ways in which a routed write ran twice

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| The independent tests of 4bb018a: `dblink-write-in-stored-sql-runs-twice` | One transaction inserted two rows. | Only a statement whose words reach `dblink` was protected against a replay. | While `dblink` is installed, computed SQL is too. It does not pin the session. |
| A later test: `lib-pq-repeats-routed-write-after-08007` | `Exec` returned nil, with two rows. | lib/pq takes every FATAL error, and the end of the stream, to mean that nothing has run. | `08007` is an ERROR with a ReadyForQuery, and a FATAL follows. The end of a drain does the same. |
| A review | After `...; COMMIT; SELECT pg_sleep(60)` lost its backend, the client saw only `57P01`, and would retry. | The router dropped the responses that it held back. | It delivers them first. |

**Cost.** With `dblink` installed, each statement with computed SQL waits for one round trip to the router, and its session ends if the replica fails during that transaction.

**Tests.** `TestRequestsOnReplicas` (dblink), `TestWritesFollowARestartAndAFailover` and `TestRequestsOnThePrimary` (completed commands).
