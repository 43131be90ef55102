# The limit on row statements cancelled a backlog of small commits

Found by an independent tester (a model). After a restart, apply restarted once for each partition with an HNSW index, and copied all but the last.

**Cause.** A batch of many commits had the limit of one commit.

**Fix.** Each further commit adds 0.1 s, up to 26 s. **Test:** `TestRowWorkLimitGrowsWithCommitCount`.

**Cost.** A spin in a large batch ends after 30 s of CPU time instead of 4 s.

**Open.** Several tables that each exceed the higher limit are still copied, except the last.
