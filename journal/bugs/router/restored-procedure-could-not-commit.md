# A restored CALL could not commit

**Found by** the tester of lazily restored statements, with libpq. 4bb018a was not affected.

**How it showed.** A session prepared `CALL p('é')`, changed its time zone, and executed the statement on another connection to the primary. The procedure's `COMMIT` failed with `2D000`.

**Cause.** The router restores such a statement between `SET LOCAL` commands, in the client's implicit transaction. After an Execute without a Sync, PostgreSQL treats that transaction as a block.

**Fix.** If the client's group has no portal yet and no block is open, a Sync follows the restoration.

**Test.** `TestRequestsOnThePrimary` (procedure under other formats).
