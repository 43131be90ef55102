# A store process that hung in a futex outside apply was never detected

**Found by** the author of the [previous fix](sleeping-store-process.md), by reading.

**Cause.** A futex wait is also the normal wait for a lightweight lock, whose holder can need long for a slow disk. So it was exempt.

**Fix.** A holder that will release its lock runs, waits for a disk, or waits for a process that does. One uninterrupted futex wait therefore counts as a hang
after six probes at which no process of the store did either, or was suspended. The store then restarts.

**Test.** `TestFutexWaitIsAHangOnlyWhileTheStoreIsIdle`. A client's `ALTER SYSTEM` holds its lock while it reads a FIFO.

**Cost.** Four more reads in `/proc` for each process and second, while a futex wait has lasted over a second.

**Open.** PostgreSQL does not record who holds a lightweight lock, so any busy process postpones the detection. A store that is never idle prevents it.

An endless loop remains undetected, and no rule can find all of them without false alarms. One call in an index's expression, such as a regular expression with back references, can take any time and still end.
CPU time, writes and progress counters look the same during one slow call and an endless one. A limit would restart a correct slow build forever.
