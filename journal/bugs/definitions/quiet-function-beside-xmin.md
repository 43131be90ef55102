# A function that sets client_min_messages was refused beside the word xmin

Found by an independent tester (a model), as a regression of `computed-names.md`. A parameter or alias `xmin`, or the word `repeatable` in a string, gave `55000`.

**Cause.** The setting hides the trace, so the gateway refused the word wherever it occurred.

**Fix.** A word in the outer query needs no refusal, because its tree is reported before any function runs. Neither does one in code that names no relation and has no string.

**A wrong turn.** `EXECUTE` evaluates its arguments first, and so returned the store's `xmin` to another tester (a model). It is now refused: `TestArgumentOfExecuteCannotHideASystemColumn`.

**Limit.** A function with the setting, the word and a `FROM` or a string is still refused.

**Test.** `TestQuietFunctionIsRefusedOnlyIfItCanReadASystemColumn`.

**Cost.** None is known.
