# The trace's message level stayed in the session

Found by an independent tester (a model), as a regression of `computed-names.md`. A function with `EXECUTE` that saved and restored `client_min_messages` left it at `debug1`.

**Cause.** `current_setting` returned the value that the trace had set.

**Fix.** During a trace it returns the session's own value.

**Limit.** `SHOW` and `pg_settings` still give `debug1` within a traced statement.

**Test.** `TestTraceKeepsTheMessageLevelOfTheSession`.

**Cost.** None is known.
