# A demand in a combined startup option was lost

**Found by** an independent tester (a model). With `options=-ecslipstream.max_staleness=0` the session had the default of 2 s. An escaped space in a value could refuse the login.

**Cause.** The gateway split the options at each space and knew only a leading `-c` or `--`. It then added its default as a startup parameter, which wins.

**Fix.** It reads escapes, combined flags and flags with arguments by the server's rules.

**Test.** `TestStartupOptionsAreReadAsTheServerDoes`.

**Cost.** None.
