# A commit's timestamp doubled as a marker

**Symptom.** After a commit under `pg_replication_origin_xact_setup('0/1', 'epoch')`, a relay's restart reported a restored primary, and replicas seeded again.

**Cause.** A negative time marks an optional commit, and zero an unknown time. An origin can choose both.

**It also hid lost commits.** With the time 0, the pgoutput source did not compare the last commit at all, as the test showed. By reading, neither did the WAL source or a relay's check of a subscriber.
The heartbeat's nonce and the watermark still applied.

**Fix.** Both sources map a timestamp that is not positive to a positive value (`change.NewCommitTime`). A separate flag would have changed the log, the protocol and the store's commit records.

**Test.** `TestBothSourcesCompareTheTimeOfTheLastCommit` failed for 1970 and for 2000.

**Limit.** Commits to which an origin gives one time still look alike, so only the other two checks tell them apart.
