# An upgraded relay was ready before its set-up

**Found by** an independent tester (a model), as a relative of [a set-up during a dump](set-up-during-dump.md).

**Symptom.** During `pg_dump`, an upgraded relay's `/readyz` succeeded at once, so the rolling upgrade went on to the last relay. Then none wrote heartbeats until the dump ended.

**Cause.** After a restart, readiness required only a stream, and a missing heartbeat counts only after a delay.

**Fix.** A relay of the primary is not ready until its set-up has ended or it has written a heartbeat. `/readyz` gives that reason.

**Ruled out.** Always waiting for the set-up: a relay that restarts without an upgrade works while a lock delays it.

**Test.** `TestRelayIsNotReadyWithoutSetupOrHeartbeat`.

**Cost.** A rolling upgrade pauses until the dump ends.
