# Reads failed although another replica could answer

**Found by** the independent tests of 4bb018a, and the last two rows by later tests.

| Script | Cause | Fix |
|---|---|---|
| `read-after-flush-is-not-repeated-on-other-replica` | Any delivered part of the group prevented a retry. | Only a part of the failed request's own response does. |
| `read-never-returns-to-replica-whose-pool-was-full` | A replica stayed excluded for the whole request. | After a wait or a refusal only the replicas that have refused it do. |
| `read-gives-up-before-replica-that-has-table` | Two slow refusals were the limit. | A missing table is sought on all replicas. After one vain wait, only the last replica may wait. |
| `router-refuses-reads-that-default-staleness-allows` | Replicas were compared with each other. | Each is also compared with its own bound. |
| `routed-read-fails-when-two-stores-stop-together` | A read was blamed for each store that stopped. | It is not if its backend has warned of the exit, or had ended before the request. |
| `fast-shutdown-of-store-ends-routed-sessions` | The error equals that of `pg_terminate_backend`, and the router asked too late. | The gateway tries a login to its store when it reads that error. |
| `router-started-during-outage-finds-no-replica` | A relay without a source lists no subscribers. | The router asks the relay's waiting followers for their addresses. |
| `pipeline-without-flush-never-gets-its-error` | The router waited for the end of the request. | It forwards what it has after 5 ms of silence. |
| `warning-in-pipeline-fails-its-write` | A replay compared notices, which differ between servers. | They are not compared. |
| `raised-deadlock-error-is-retried-and-replaced` | The gateway took each `40P01` for a deadlock with apply. | It checks the error's routine. |

**Tests.** `retry_test.go` of package `routing`, `TestRequestsOnReplicas` (pipeline without Flush, refusal after Flush, shutdown of a store, stopped store, raised deadlock),
`TestRequestsOnThePrimary` (warning) and `TestDiscoveryOfWaitingFollowers`.
