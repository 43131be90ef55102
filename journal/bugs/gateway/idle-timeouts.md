# Idle timeouts ended a busy session

Found by an independent tester (a model). A client that fetched a portal with Flush, or waited for a snapshot, got `25P03` or `57P05`.

**Cause.** The gateway's own Sync starts the backend's idle timers.

**Fix.** Before it waits inside a group, the gateway sends the backend a Flush, which stops them. An explicit transaction whose staging block is dropped gets a new one, so that the right timer applies.

**Test.** `TestIdleTimeoutsSpareABusyClient`.

**Cost.** One write for each such wait.
