# REINDEX of a catalog was the deadlock victim of a repeated set-up

**Found by** the independent tests of 4bb018a: `reindex-system-is-deadlock-victim-of-relay`.

**Cause.** After `VACUUM FULL`, a relay repeats its set-up. That held one index of `pg_rewrite` for over a second, and waited up to 500 ms for another. The user's deadlock check fell into that wait.

**Fix.** The set-up after a harmless change (`RefreshSetup`) has a `lock_timeout` of 1 ms, and is tried again. That shortens the window 500 times, and does not close it: SQL has no `NOWAIT` for the locks that DDL takes on catalogs.

**Rejected.** Recording only the new row versions would be shorter, but the repetition also revokes privileges and finds unpublished tables.

**Test.** `TestRefreshOfSetupStaysInNoLockQueue`.
