# The word "prepare" exhausted a session limit

Found by an independent tester (a model). Queries with `status = 'prepare'` and inlined UUIDs ended with `54000`.

**Cause.** The session collected the words of each query that had this word, for a later `EXECUTE`.

**Fix.** Prepared statements are recorded by name (`replaced-prepared-statement.md`). The list and its limit are gone.

**Test.** `TestWordPrepareUsesNoMemoryOfTheSession`.

**Cost.** None known.
