# The name of a closed held cursor needed no snapshot

Found by an independent tester (a model). After `CLOSE`, a `FETCH` from another portal of that name returned stale rows or lost a demand. No release had this bug.

**Cause.** Only the verification of a block forgets closed cursors, and none ran between the two statements.

**Fix.** Such a `FETCH` first verifies the block, if anything in it can have opened a portal. That missed a bound `set_config` at first, which is no query.

**Test.** `TestNameOfClosedHeldCursorNeedsASnapshot`.

**Cost.** One more query to the store for such a `FETCH`. Still open: a demand that a domain's check sets during `PREPARE` is rolled back.
