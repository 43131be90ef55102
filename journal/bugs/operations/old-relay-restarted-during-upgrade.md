# A restart of an old relay during a rolling upgrade made replicas reject every login

**Found by** a scripted upgrade from bbbd2b3 that killed and restarted the relay that was not upgraded yet. The changelog forbade such a restart, but a crash causes it.

**Cause.** Each relay installs its own functions at its start. Those of bbbd2b3 sent the stored rules of `pg_hba.conf`, which the upgrade had replaced by `{}`. Replicas took that
for a file without rules, and kept it until the primary's next reload, even after the upgrade. Meanwhile the upgraded relay ran with a mixture of both releases' functions,
and could not set the replica identity of a new table.

**Fix.** The upgrade stores a value that bbbd2b3 understands as lost rules, so it reads the file again, or else replicas keep theirs. An upgraded relay that has finished its own
set-up repeats it when its poll finds a function of bbbd2b3. The old relay sets up only at its start, so the two do not alternate.

**Rejected.** Ignoring empty rules on the replica would have left the mixture of functions.

**Test.** `TestSetupIsRepeatedAfterThatOfThePreviousRelease`. With the real release, the script had no failed login after the fix, on either source.
