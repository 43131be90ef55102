# A function's repeated `min_lsn` was not confirmed

An independent tester (a model) paused the relay, failed over with a loss, and let a function assign the `min_lsn` that the session already had.
That LSN now named a write of the new primary, and the replica answered without it.

**Cause.** The gateway confirms each assignment with a heartbeat, but saw one inside a function only if the value changed.

**Fix.** A query that can change settings, and whose words or definitions name `min_lsn`, counts as an assignment.
A function that computes the setting's name from other words is still seen only by a changed value.

**Test.** `TestMinLSNThatAFunctionAssignsAgainNeedsAHeartbeat`.

**Cost.** Each such query waits for a heartbeat while the session has a `min_lsn`.
