# A pause of a replica closed a session that was owed a `40001`

**Found by** a developer (a model), as a cause of test failures when the machine pauses.

**Cause.** The gateway terminates a session whose interrupted transaction has not ended within 500 ms. It measured elapsed time,
so after a longer pause it closed the connection before the session had had a chance to roll back.

**Fix.** Like the watchdog, it counts its steps: 50 ms for each sleep, and at most 250 ms for each cancel request.

**Cost.** On a replica whose threads wake late, a reader that ignores the cancellation delays a schema change by that much longer.

**Test.** `TestInterruptedSessionSurvivesAPauseOfTheGateway`.
