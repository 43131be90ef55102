# A resumed copy lost a refresh, a truncation or an undecodable transaction

Found by the independent tests of 4bb018a: `seeds/resumed-seed-loses-view-refresh`. The truncation was a lead of their design review, and a later
independent tester showed the case of a catch-up (`catch-up-on-pgoutput-relay-loses-commit`).

**Symptom.** A view kept outdated and duplicated rows. A table that a peer had truncated had 597 rows instead of 450.

**Cause.** A repair skipped every catalog change, for two reasons that do not hold. Apply need not see the same event: a pgoutput log has a request to copy a view where
a wal log has its rows. And a truncation need not change the source's file: a peer applies that of a small table as `DELETE`. A catch-up looked only for concurrent refreshes.

**Fix.** Both readers use `description.RequestsCopy`, which lists the events that are harmless and takes any other for a request to copy. A repair also gives up at a truncation.

**Test.** `TestResumedCopiesHaveThePrimarysRows`, `TestCatchUpEndsAtRefreshWithoutRows`.

**Cost.** A request in a transaction that is rolled back can restart one table's copy.
