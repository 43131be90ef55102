# A Query after a failed Execute got a ReadyForQuery

Found by an independent tester (a model). Parse, Bind, a failing Execute, Query and Sync in one write gave two ReadyForQuery messages.

**Cause.** The gateway decided whether to skip the Query before the Execute had run.

**Fix.** It finishes the earlier requests first, also before a FunctionCall.

**Test.** `TestQueryAfterAFailedExecuteIsSkipped`.

**Cost.** None known.
