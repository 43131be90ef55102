# verify waited for an engine that had ended

An independent tester (a model) crashed the store while `verify` waited for the primary's snapshot. It held that snapshot for 2 minutes, and then called a fresh replica behind.

**Cause.** It kept the engine that ran when it began.

**Fix.** It takes the engine when it needs the store's snapshot.

**Test.** `TestVerifyContinuesAfterARestartOfApply`.

**Cost.** None.
