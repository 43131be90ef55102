# A relay's restart beside a gap caused a seed

An independent tester (a model) started a replica while one relay had a new log and the other, which had every commit, restarted for 8 s. The replica seeded.
The documents admitted it.

**Cause.** A gap became final after the other relays had been unreachable for 3 s.

**Fix.** It becomes final after 30 s. No exact rule exists, because a relay that restarts cannot be told from one that is gone. So the limit remains, with that time.

**Test.** `TestGapWaitsForTheRestartOfAnotherRelay`.

**Cost.** If the other relay is gone for good, the seed starts 27 s later.
