# The watchdog took the end of a store for a hang

Found by an independent tester (a model), once, at a load average near 90. At the start of a seed the watchdog reported a process "stopped by a signal". The seed failed, and was repeated.

**Cause.** `Server.Kill` stops the children while the postmaster exits, for up to a second, and longer on a loaded machine. The watchdog allows a stopped process less.

**Fix.** The server records which processes it has stopped. The inspector neither reports nor continues them.

**Test.** `TestKillCausesNoSuspension` delays the postmaster's exit status with a tracer. The tester's case had no script, and was not repeated on a whole replica.

**Cost.** None known.
