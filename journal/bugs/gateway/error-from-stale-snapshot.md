# A function's error came from a snapshot that missed its demand

Found by an independent tester (a model). A function with a demand raised `P0002` for a row that had been committed.

**Cause.** The demand was checked only after a success. An error erases the assigned value.

**Fix.** The gateway derives the most that a statement can demand from its functions' sources; a computed value counts as `max_staleness = 0`. If the snapshot misses that, a failed first query runs again,
and any other gets `72000`. Notices wait while such a repetition is likely. If the code has an exception handler and leaves the settings unchanged, its result has to meet that demand too.

**Wrong guess.** The first version knew only visible calls, and kept the error of a function with a computed name. The trace and the error's context now add those.

**Tests.** `TestDemandOfAFunctionIsMetHoweverItIsCalled`, `TestOnlyADemandThatIsRaisedCausesARefusal`.

**Cost.** A failing first query of this kind runs twice. A later one gets `72000` even if its computed demand was met; the hint has the original error.
