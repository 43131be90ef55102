# A fifth scan could read the primary

**Found by** CI. `TestFleetSharesFewSlots` counted five open snapshots once, after it had passed in every local run. No release has the bug.

**Cause.** A scan [skips the admission locks of ordinary roles](../seeding/foreign-admission-locks.md). It took a holder for ordinary unless the activity showed a privileged role.
The query reads `pg_locks` first, so a scan that exited in between had a lock and no activity. Its key was skipped, the fifth key was taken, and the next scan took the free one.
A scan with a high key was not counted either after an ordinary role had released the low ones.

**Fix.** A holder is foreign only if its activity shows an ordinary role, or if it is a prepared transaction. The four candidate keys begin with those that scans hold.

**Wrong guess.** That the test counted an exiting backend. It counts its own open snapshots, and was right.

**Test.** `TestAdmissionLocksIncludeThoseOfRunningScans` forces the order: a transaction keeps its first copy of the activity.

**Cost.** None measured; the number of queries is the same.
