# A parameter above 1 MiB kept a write on a replica

Found by a review of the design of 4bb018a. A function that imports a document got `25006` for 2 MiB, and succeeded for 100 KiB.

**Cause.** A large Bind is a request of its own. The router dropped it before the Execute, because it keeps 1 MiB for a replay, and could then not repeat the group on the primary.

**Fix.** While a span can still move to the primary, the router keeps one further message of the largest size.

**Test.** `TestReplicaAllowlist/large_parameters`.
