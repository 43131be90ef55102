# A client that read a result slowly got an idle timeout

**Found by** an independent tester (a model). An autocommit client paused near the end of a large result, and `idle_in_transaction_session_timeout` ended it
with `25P03`. The primary does not.

**Cause.** The rest of the result fitted into the socket between the store and the gateway. The backend had therefore sent ReadyForQuery inside the gateway's
transaction block, and started its timer, while the gateway waited for the client. `idle_session_timeout` had the same fault.

**Fix.** Before a write to the client waits, the gateway stops the backend's idle timers with a Flush. The end of the group starts them again.

**Rejected.** Doing so before every write: each result above 8 KiB would cost a round trip more.

**Test.** `TestWaitForSlowClientStopsIdleTimers`, on socket pairs, because the window depends on the kernel's buffer sizes. The tester's script tried 69 result sizes on a real replica.

**Cost.** At most one round trip to the store for a result that filled the client's socket.
