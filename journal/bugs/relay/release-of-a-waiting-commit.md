# A relay could still release a synchronous commit

The [earlier fix](synchronous-acknowledgment.md) left a window, and the independent tests of 4bb018a showed it: `fleet/known-relay-acknowledges-synchronous-commit`.

**Cause.** A commit awaited a standby that was down, and a reload to `*` fell between the relay's check of the setting and the arrival of its update.

**Fix.** A position is confirmed only once the commits that were waiting when it was read have ended. Any commit that waits later follows it, so no reload matters.

**Test.** `TestPositionWaitsForTheCommitsThatAwaitAStandby`.

**Cost.** With synchronous standbys the slot can be half a second further behind, and it stands still while a commit is stuck. A role without `pg_read_all_stats` cannot see the waiting commits, and keeps the window.
