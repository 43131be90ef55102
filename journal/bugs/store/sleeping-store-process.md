# A process that hung asleep outside apply was never detected

**Found by** the author of the [previous fix](unresponsive-store.md), by reading.

**Symptom.** A copy whose backend slept in `open` on a FIFO left its table unreadable for good. Nothing watched a seed or an index build for that either.

**Cause.** Those tasks can wait long for a lock or for their source, so the watchdog put no limit on their idle time.

**Fix.** Once per second the replica lists the store's background processes and its own sessions that sleep outside `epoll`, a futex or a known wait for a disk. It sends them `SIGURG`, which wakes any wait for a latch.
If one has not run for 6 s, the store restarts. That includes such a holder of a page lock. Clients' sessions are exempt, since a query can sleep in any way.

**Rejected.** `pg_stat_activity` needs a working session, and keeps the last wait event of a process that hangs inside it.

**Test.** `TestCopyFinishesAfterItsProcessHangsAsleep`.

**Cost.** One read of `/proc/PID/wchan` for each process and second. A seed begins again after such a hang.

**Open.** Outside apply, [an endless loop](futex-hang.md) is not detected, nor is anything on a kernel that hides wait channels. A hang during redo repeats the redo.
