# One commit stalled apply for 4 s for each slow table

**Found by** a developer (a model), as the remainder of the limit on row statements.

**Symptom.** By that limit, a commit with slow rows in three tables exceeds the bound of 10 s.

**Cause.** A cancellation moves one table out of the commit. The next attempt gave the next table the full 4 s of CPU time.

**Fix.** For 5 s after a cancellation, the limit is 0.3 s and 0.1 s for each MB.

**Test.** `TestFurtherSlowTableHasALowerLimit`.

**Cost.** In those 5 s, a table whose statements would have ended within 4 s can be left to catch up.

**Open.** Each further table still costs that limit and a restart of apply.
