# A cancel request hit a later statement

While the store's postmaster was stopped, DDL interrupted a reader. When the postmaster resumed, an unrelated query of that session got `57014`.

**Cause.** The gateway stopped waiting for its cancel request after 250 ms, but the request stayed in the postmaster's listen queue.

**Options.** Holding the session until the request is confirmed is correct, but leaves the reader running, and blocking apply, until then.

**Fix.** The gateway sends `SIGINT` itself, through a pidfd that it opens at login. Nothing can be queued, and no postmaster is needed.

**Test.** `TestInterruptionNeedsNoPostmaster`.
