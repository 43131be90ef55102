# An application's pool missed its own writes

Found by the independent tests of 4bb018a. With the default flags, a job queue's workers missed their job's row in 52 of 300 jobs. Two scripts showed misses under `--read-your-writes role` too.

| Case | Cause | Fix |
|---|---|---|
| Any pool | By default, an open connection waited only for its own writes. | The [default](../../decisions/router/read-your-writes.md) is now all writes of the role. |
| `asyncpg-prepared-read-misses-write-of-its-role` | Only a span's first request carried the role's latest write. After a Flush or `BEGIN READ ONLY`, a later one takes the snapshot. | Each request carries a newer write, and the gateway waits just before it takes a snapshot. |
| `write-of-fallback-read-is-not-read-by-its-role` | A span that had fallen back counted as a write only if it named a volatile function. | Every span on the primary that can read data counts. |

**Test.** `TestPoolReadsItsWrites`, `TestSessionScopeIgnoresLaterWritesOfTheRole`.
