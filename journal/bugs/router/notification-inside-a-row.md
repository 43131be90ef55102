# A notification was written into the middle of a row

**Found by** a review of 4bb018a.

**How it showed.** A listening client that selected a large value got `invalid body length`.

**Cause.** The router reads the primary's position before it delivers the end of a response, and that hidden request wrote notifications straight to the client.

**Fix.** While responses are held back, a notification joins them.

**Test.** `TestRequestsOnThePrimary` (notifications).
