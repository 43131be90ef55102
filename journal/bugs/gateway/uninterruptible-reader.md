# A reader that ignored signals stalled apply

**Found by** an independent tester (a model). A query over 64 partitions was in JIT compilation when `ADD COLUMN` arrived for a table that it reads.
The replica refused all reads from 3 s to the end of the observation at 30 s.

**Cause.** LLVM, like some long C functions, does not check for interrupts, so the backend kept its locks after the cancel request and `SIGTERM`.
Apply repeated the signal without end. The watchdog's rollback of apply's own sessions cannot free such a lock.

**Fix.** The store's default is `jit = off`. The primary's configuration, a role, a client or `--store-setting` can still turn it on.
For that case and for other C code, the monitor tells the watchdog of a terminated session that still blocks committed work.
After its usual 5 s without progress, the watchdog then restarts the store. PostgreSQL allows no `SIGKILL` of a single backend.

**Rejected.** A timeout in the monitor itself: it would not know of a busy disk, and the watchdog's rollback could reset its count first.

**Test.** `TestUninterruptibleReaderDoesNotStallApply`, with a quadratic `translate`, which needs no LLVM.

**Cost.** Queries that gain from JIT are slower by default; this was not measured. The restart ends all client sessions of that replica.
With `jit = on` in the tester's case, clients could connect again 7 s after the DDL, and after 13 s while test suites saturated the three CPUs (one run each).
