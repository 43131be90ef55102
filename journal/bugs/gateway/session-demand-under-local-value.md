# A local value hid a session's new demand

Found by an independent tester (a model). A function set `min_lsn` for the session, and then locally to its previous value. Later reads ignored the demand.

**Cause.** The gateway read the settings before the commit, saw no change, and kept its copy.

**Fix.** It reads them again after the commit of any transaction whose code may change settings.

**Test.** `TestSessionDemandUnderALocalValueAppliesAfterTheCommit`.

**Cost.** One more local round trip in the next transaction.
