# A lagging worker rolled back its segments for a short second pass

**Found by** a developer (a model): `TestOpenTransactionWithSegmentRowsSurvivesACrash` failed once under heavy load with "1 conflicts". Rows stayed correct, but prepared work was applied again.

**Cause.** A conflict with a segment makes the table's later rows pending if they are few. The worker counted them from the first chunk of its failed step.
The step of a lagging worker has up to 16 chunks, so the last 400 of 41,400 changes could count as 15,000.

**Reproduction.** A patched build routed only 24,000 changes before the crash, delayed the steps after it, and used smaller chunks, as a slow source does.
It failed with the same message at 2 of 4 chunk sizes, and passed at those two with the fix. The log of the original failure was not available.

**Fix.** The rows become pending from the step's first chunk at which they are few. If the conflict is in an earlier chunk, it recurs, and the worker starts again as before.

**Wrong guesses.** A step that the crash cancels is not taken for a conflict: its session was broken in each trial. Delays alone did not reproduce the failure in five runs; the chunks' boundaries matter.

**Cost.** A conflict early in such a step is detected twice.

**Test.** `TestConflictLateInAStepKeepsTheSegments`.
