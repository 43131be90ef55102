# A fetch in a function lost the demands of its cursor

Found by an independent tester (a model). The cursor called a function with `SET slipstream.max_staleness = 0`, and returned stale rows. No release had this bug.

**Cause.** Only a top-level `FETCH` inherited the demands of earlier queries.

**Fix.** So does every query that may move a cursor. After a refusal of computed SQL under a savepoint, a transaction with such a demand loses its cursors.

**Test.** `TestFetchInAFunctionHasTheDemandsOfItsCursor`.

**Cost.** That also closes cursors which the refused statement did not move.
