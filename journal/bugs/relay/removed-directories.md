# A node did not recover from the removal of its own directories

**Found by** an independent tester (a model).

**Symptom.** After `rmdir spill`, the next transaction that spilled stopped apply until a restart. A relay whose directory was emptied while it ran recovered, but refused its next start.

**Cause.** `spill/`, `format.json` and `relay.json` were created only at the start of the process.

**Fix.** Each run of apply creates `spill/`. A relay restores both files before it starts a new log, and each node restores `format.json` each second and when it exits.
The first fix did so only at the exit. A run of the tests on PostgreSQL 14 showed that a killed pgoutput relay, which had started no new log, still refused its directory.

**Tests.** `TestApplyContinuesAfterTheSpillDirectoryWasRemoved` and `TestRelayStartsAgainAfterItsDirectoryWasEmptiedWhileItRan`.

**Cost.** The failed spill still restarts apply once.
