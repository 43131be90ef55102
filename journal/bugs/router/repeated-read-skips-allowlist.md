# A repeated read skipped the allowlist

Found by a test of the allowlist by a tester who had not written it, with the script `repeated-read-skips-allowlist`.

**Symptom.** A migration interrupted a routed read, and replaced a function that the read called. The new body could write, and called `pg_is_in_recovery()`. It ran on the replica, and the client got `true`.

**Cause.** The gateway repeats an interrupted query on a newer snapshot from its recorded requests. It compared the effects of the new definitions with the old ones, but had consulted the allowlist only before the first attempt.

**Fix.** The block keeps the references of each query of its attempt, and `reopenBlock` checks them again. The router then moves the request to the primary, as for any refusal.
A read that only waits for freshness was already checked after its wait.

**Test.** `TestReplicaAllowlist/repeated_reads`.
