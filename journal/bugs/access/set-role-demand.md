# SET ROLE ignored the demand

Found by an independent tester (a model). Under `max_staleness = 0`, a new role did not exist, and a revoked one was taken and read later rows.

**Cause.** A setting ran without a look at the demand, although the store checks some values in its catalog.

**Fix.** An assignment of the role, the session's authorization or the text search configuration waits as a separate Parse does (`separate-parse.md`).
If it succeeds after a timeout, the role is checked again with the next snapshot.

**Test.** `TestSetRoleMeetsTheDemand`.

**Cost.** On a stale replica such an assignment takes `wait_timeout`.
