# A repair held its snapshot for a whole outage of the relays

**Found by** earlier work, and shown by the independent tests of 4bb018a: `known-seed-holds-snapshot-during-outage-of-relays`.

**Cause.** A copy that continues on a later snapshot reads the log between the two. That wait had no limit.

**Fix.** Once it has waited for `--copy-snapshot-age`, the copy asks the relays for its earlier position. If none answers in 15 s, it ends and releases the snapshot. The next attempt resumes it.

**Rejected.** A plain timeout would never let a seed end beside a relay that always lags by more than that.

**Test.** `TestRepairReleasesItsSnapshotDuringAnOutageOfTheRelays`.

**Cost.** The seed restarts its store, and repeats the index builds that were running.
