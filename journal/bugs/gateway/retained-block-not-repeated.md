# A busy session's first query was not repeated

Found by an independent tester (a model). A session that repeated one short query got 40001 at 13 to 15 of 20 grants of a role to its own.
No release has this symptom.

A query that reused a retained block began no attempt, so a conflict during it could not be resolved. Granted privileges
had become conflicts only after the last release.

`beginAttempt` now follows both ways of choosing a snapshot. The tester's script then answered 11,747 queries without an error.

Test: `TestQueryOnARetainedBlockIsRepeated`. Cost: such a query's requests are copied, as those of every other first query are.
