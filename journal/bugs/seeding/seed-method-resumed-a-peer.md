# `--seed-method primary` resumed a seed from a peer

A lead of the independent tests of 4bb018a, without a script.

**Cause.** An interrupted seed was resumed whatever its source had been, so an operator who distrusted the peers still got a peer's definitions and rows.

**Fix.** `seeding.json` says whether any snapshot was a peer's. A seed that must read the primary discards such a state.

**Test.** `TestSeedFromThePrimaryDoesNotResumeOneFromAPeer`.
