# LISTEN and NOTIFY worked inside DO and functions

Found by an independent tester (a model). Both were committed, where a standby gives `25006`, and notifications accumulated in the store.

**Cause.** The check before a commit looks for a transaction ID, which `NOTIFY` gets only during the commit.

**Fix.** A statement that can reach either word, or computed SQL, runs with `trace_notify`. The gateway fails it on the store's report, so a branch that is not taken is not refused.
`UNLISTEN *` precedes its commit.

**Limit.** Code that raises `client_min_messages` hides the report. Its `NOTIFY` succeeds, but no session listens.

**Test.** `TestNotificationsInsideCodeAreRefused`.

**Cost.** That of the trace in `computed-names.md`.
