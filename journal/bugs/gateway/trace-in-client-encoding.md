# Dynamic SQL failed for a client with a narrower encoding

Found by an independent tester (a model), as a regression of [computed-names](computed-names.md). With `client_encoding = WIN1252`, `EXECUTE` raised `22P05` if its text or any column of its tables had a Greek letter.
Under an exception handler, the function returned a wrong result.

**Cause.** The store converts the notices of the trace to the client's encoding, and a failure raises an error inside the user's function.

**Fix.** If that conversion can fail, the store prints no query trees, unless the statement has a word such as `xmin`. Its computed SQL then conflicts with any changed definition, as if it [hid the trace](hidden-trace.md).

**A wrong turn.** The first version missed the demand of a function with a computed name, as `TestDemandOfAFunctionIsMetHoweverItIsCalled` showed. The second counted such SQL as a call of every definition with a demand, so beside a handler it got `72000` for unrelated functions, as another tester (a model) found.
Now a transaction's first query with a handler only waits for those demands.

**Not chosen.** Converting in the gateway would need PostgreSQL's tables, and the format of each binary value.

**Test.** `TestQuotedAndNonASCIINames`, `TestUntracedComputedSQLNeedNotMeetUnrelatedDemands`.

**Cost.** Such a session loses the other checks of computed names, as in release 76adb19: a computed `xmin` is the store's.

The conversion of the other notices was [another bug](handler-and-client-encoding.md).
After a timeout of that wait, or in a later query, a handler can erase the demand of a function whose name is in no statement, parameter or function body. The second test expects that.
