# Role changes beside an open one blocked all reads

**Found by** an independent tester (a model). While one transaction that had changed a role stayed open and two sessions changed roles continuously, no read was answered.

**Cause.** The capture of [such a series](continuous-role-changes.md) never got its `SHARE` locks, so none was complete.

**Fix.** After a blocked capture, the relay interrupts the series. Four sessions each request the lock of one catalog for 200 ms plus four times the duration of the capture.
Even a waiting request delays new writers, so an ordinary capture then includes the last change. Replicas rely on nothing new: if the open transaction commits meanwhile, it is marked as usual.
No session waits while it holds a lock, so none completes a deadlock.

**Test.** `TestReadsContinueDuringRoleChangesBesideOpenOne`.

**Cost.** In that situation only, role changes wait for more than half of the time, and each relay uses four more connections.
