# Comments that `LIKE` copied were not captured

Found by an independent tester (a model).

**Symptom.** `col_description` gave NULL after `CREATE TABLE (LIKE ... INCLUDING ALL)`.

**Cause.** Only the tag `COMMENT` described comments.

**Fix.** The commands that create tables describe their comments.

**Test.** `TestCommentsCopiedByLike`.

**Cost.** One more catalog lookup in these commands. A comment that is already missing returns with `COMMENT ON`.
