# The only current copy of a store was deleted after two minutes

The [earlier fix](failed-move-at-stop.md) admitted it, and the independent tests of 4bb018a showed it: `fleet/known-only-copy-of-memory-store-is-deleted`.

**Cause.** The companion process that frees a killed replica's memory could not tell its files from those that a failed move to disk had left.

**Fix.** The replica gives that directory a modification time in the year 2200, which needs no free space, and no other process deletes it then. Its next start resets the time.

**Test.** `TestOnlyCopyIsNeverReclaimed`.

**Cost.** That memory stays in use until the replica returns or the machine restarts.
