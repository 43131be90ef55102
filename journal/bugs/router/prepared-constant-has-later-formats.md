# A prepared constant gets the formats of the end of its request (open)

**Found by** the tester of lazily restored statements, with libpq. 4bb018a gives the same answer.

**How it showed.** After the single query `BEGIN; SET LOCAL DateStyle = 'ISO, DMY'; PREPARE day AS SELECT '01/02/2020'::date; COMMIT`, a replica's `EXECUTE day` returns January 2.
A `SET TIME ZONE` after the `PREPARE` in one query shifted a constant in the same way.

**Cause.** A backend of the primary reports its settings only before ReadyForQuery, so the router records those of the request's end.

**Partly fixed.** A statement that follows only `BEGIN`, `SAVEPOINT`, `PREPARE` or `DEALLOCATE` now keeps the settings of the request's start. After any other command the settings are still a guess.
The router could split the query around the `PREPARE` only inside a block, because an implicit transaction would lose its atomicity. Keeping such a statement's executions on its backend has not been tried.

**Test.** `TestRequestsOnThePrimary` (formats inside a query) asserts the first case, and expects the failure of the second.
