# ALTER DATABASE ... SET role stopped the relay

**Found by** an independent tester (a model). After that statement and a reload, replicas went stale, and stayed so after the `RESET`.

**Cause.** The relay's new sessions ran as that role, and `permission denied for schema slipstream` counted as an interruption of capture.

**Fix.** Every session on the primary sets `role = none`, with the other defaults that it overrides.

**Test.** `TestLoginsThatThePrimaryRefuses`.

**Cost.** A `role` in the primary's DSN, or in the defaults of Slipstream's role, is ignored too.
