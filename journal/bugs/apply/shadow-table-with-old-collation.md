# The shadow table of a rewrite compared keys with their old collation

Found by an independent tester (a model). One transaction made a key case-sensitive in a rewrite, inserted `A` beside `a`, and updated it. The update matched both, and replicas seeded.

**Cause.** A rewrite's rows precede its description, so the shadow table has the column's previous collation. It still took the transaction's later rows.

**Fix.** If a column has lost a user's collation, those rows wait for the commit, as they do after an unexpected key.

**Test.** `TestIndexesOfChangingKeysAreComplete`: `new_collation`.

**Cost.** Such a table catches up if its transaction writes it after the rewrite.
