# The allowlist moved three ordinary reads to the primary

Found by a tester who listed every name that the allowlist marks, beside PostGIS, pgvector and twelve contrib modules. The first two also failed during an outage of the primary.

| Read | Cause | Fix |
|---|---|---|
| A qualified column `system` or `bernoulli` | It could be a call of the sampling method's `VOLATILE` handler. | A function of the type `internal` cannot be called like a column. |
| A function with `THEN comment ELSE`, or `comment := 1` | The word followed a token that can precede a command. | The next token can show that it is an operand. |
| A cast to `timestamptz(3)` | That looks like a call, and one overload is `STABLE` and no cast. | It depends only on the time zone, so it is portable. |

**Test.** `TestReplicaAllowlist/ordinary_reads`, `TestReferencesOfRoutines`.
