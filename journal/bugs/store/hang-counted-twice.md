# One hang counted as two resolutions

**Found by** `TestHungProcessRestartsTheStoreWithoutFurtherTimeouts`, once under heavy load.

**Cause.** Apply's watchdog runs inside the supervisor's. If apply begins to wait about a second after the hang, both reach their verdicts together: 19 ms apart in that log.
The store restarted once, but `watchdog_resolutions` rose by two.

**Fix.** The shared counters remember the latest suspension, and count it once.

**Test.** `TestHangThatTwoWatchdogsDetectCountsOnce`. The first test is unchanged.

**Cost.** The status has the wait-for graph of whichever watchdog was first.
