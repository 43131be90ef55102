# An upgraded replica ended the sessions of a router of 4bb018a

Found by a test of mixed versions by a tester who had not written the change, with the script `old-router-session-ends-on-new-replica`.

**Symptom.** In the documented upgrade order, a session called a function with an `invoice%ROWTYPE` variable, wrote, and called it again. It ended with `08R01`.
A session with a `WITH HOLD` cursor lost its connection in the same way after unrelated DDL.

**Cause.** A router sends an Attach after each write, and that release does not set `IsSameSession`. The gateway took the session's own compiled functions for another session's.

**Fix.** An Attach on a private or pinned connection counts as one of the same session, because no router gives such a connection to another.

**Test.** `TestReattachOfPreviousRouter`.
