# Running large queries disconnected other sessions

Found by an independent tester (a model). While five queries of 12.8 MiB ran, one of 100 KiB got a fatal `53200`.

**Cause.** A message kept its share of the 64 MiB until its query had ended, and a session waited only 5 s for one.

**Fix.** The share is released when the store has the message's last statement. A session waits without a limit. A client that sends nothing for 30 s inside a large message is disconnected.

**Test.** `TestRunningLargeQueryHoldsNoMessageMemory`.

**Cost.** Large query strings with several statements can still delay other large messages.
