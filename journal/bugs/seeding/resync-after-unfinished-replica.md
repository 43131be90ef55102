# resync made a table unreadable everywhere

An independent tester (a model) restarted the first replica during its copy. `resync` went on to the next, so no replica could read the table.

**Cause.** The command continued after any error, although a copy outlives its request.

**Fix.** It stops, unless the replica has rejected the request as invalid or unauthorized.

**Test.** `TestResyncStopsAtAReplicaThatMayBeCopying`.

**Cost.** One failed replica keeps `resync` from the later ones, which can be named directly.
