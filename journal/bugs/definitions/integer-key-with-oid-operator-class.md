# An integer key with oid_ops made mass updates slow

Found by an independent tester (a model). The replica identity was a unique index on `(id oid_ops)` of an `int` column.
After an update of 200,000 rows and a delete of half of them, the table was unreadable for over 60 s.

**Cause.** From PostgreSQL 17 on, apply finds adjacent integer keys with `id = ANY ($1)`. It checked only the name of the index's operator,
which is also `=` for `oid`. That index cannot serve a comparison of integers, so each statement read the whole table.

**Fix.** That statement is used only if the index compares the column's own type. The ordinary lookup casts both operands.

**Test.** `TestAdjacentKeysUseAnIndexOfAnotherType`.

**Cost.** None known.
