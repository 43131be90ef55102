# A restored statement returned values of other types

**Found by** the independent tests of 4bb018a: `restored-statement-returns-garbage-after-type-change` and `unnamed-statement-changes-types-between-describe-and-bind`.

**How it showed.** After `ALTER COLUMN TYPE`, asyncpg read 4636737291354636288 for 100. A binary `bigint` parameter was read as `double precision`.

**Cause.** The gateway recorded no signature for the unnamed statement, for `PREPARE`, or for a text with a word such as `delete`. The router took two missing signatures for equal ones.

**Fix.** The router adds a Describe to every Parse, prepares each copy with the recorded parameter types, and compares the result types before it sends the Bind.
Other types give PostgreSQL's own `0A000`. See [the decision](../../decisions/router/lazy-statements.md).

**Tests.** `TestRequestsOnReplicas` (changed result, changed parameter), and the generator "migrations" of `TestRouterAnswersLikePostgreSQL`.
