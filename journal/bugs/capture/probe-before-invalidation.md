# A probe covered a commit that had not sent its invalidations

**Found by** a developer (a model), who listed it under the limits of [the probe](../../decisions/capture/probe-before-commit.md). The review of 4bb018a counted it as a wrong answer.

**Symptom.** On pgoutput, the rows of a transaction that also wrote `pg_attribute` or `pg_index` without an event trigger could be published before their audit, for example under a revoked column privilege.
It needs a backend that is descheduled between becoming visible and sending its invalidations. A breakpoint there shows it every time.

**Cause.** The probe finds those writes only through the invalidation, and a commit counted as probed once it was visible.

**Fix.** A transaction releases the lock of its ID after the invalidations. So the snapshot that precedes a probe treats each holder of such a lock as running.

**Dropped.** Locking the two catalogs, which needs a superuser and can fail a statement with a short `lock_timeout`. Reading `pg_stat_activity`, which hides other roles' state and depends on `track_activities`.

**Test.** `TestProbeCoversNoCommitBeforeItsInvalidations`, which stops the backend with ptrace.

**Cost.** A pgoutput relay reads `pg_locks` before each probe, at most every 10 ms. That took 0.05 to 0.08 ms on an idle server, 0.4 to 0.7 ms with 1,000 locks and 2.6 to 3.7 ms with 5,000, in three runs on a loaded machine.
The interval grows with that time, up to 100 ms. The effect on the primary's lock manager under load was not measured.
