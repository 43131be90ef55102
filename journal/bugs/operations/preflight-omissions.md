# preflight passed a primary that cannot work

An independent tester (a model) dropped `plpgsql`. `preflight` passed, and the relay exited. It was also silent about `template1`, where every seed fails, and about `event_triggers = off`.

**Cause.** It had no such checks.

**Fix.** The first two are errors, and the last is a warning.

**Test.** `TestPreflightNeedsPLpgSQL`.

**Cost.** None.
