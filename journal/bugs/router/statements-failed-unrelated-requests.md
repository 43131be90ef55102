# One prepared statement failed or delayed requests that did not use it

**Found by** the independent tests of 4bb018a: `prepared-statement-on-migrated-table-fails-unrelated-reads`, `routed-read-fails-for-unrelated-prepared-statement` and
`migration-ends-idle-session-and-releases-its-lock`. The delayed write was a known issue.

**How it showed.** While one table was locked or deferred, reads and writes of other tables waited, got `40001` or `57P03`, or ended their session.

**Cause.** The router prepared all of a session's statements before each request on a new connection. After a commit on the primary it described the new ones, which waits for their tables' locks.

**Fix.** A connection gets a statement when a request uses it. A Parse is described at once, under its own locks. A `PREPARE` is described after its transaction with `lock_timeout = 1`.

**Tests.** `TestWrites` (statements of a locked table), `TestRequestsOnThePrimary` (migration), and the generator "locks".
