# A notification was written into the middle of a row

**Found by** a review of 4bb018a.

**How it showed.** A listening client that selected a large value got `invalid body length`.

**Cause.** The router reads the primary's position before it delivers the end of a response, and that hidden request wrote notifications straight to the client.

**Fix.** While responses are held back, a notification joins them.

**A second cause of failure.** With a notifier that never paused, the test failed once under the race detector on busy CPUs: the hidden request's 10 s had passed while notifications were arriving.
Each notification now restarts that timeout, and the test's notifier pauses for 1 ms.

**Test.** `TestRequestsOnThePrimary` (notifications).
