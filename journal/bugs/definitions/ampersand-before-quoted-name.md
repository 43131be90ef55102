# An operator before a quoted name counted as dynamic SQL

**Found by** an independent tester (a model). `"flags" & "mask"` got `40001` from DDL on unrelated types, and each execution discarded its plans.

**Cause.** The gateway took every `&` before a quoted name for that of `U&"..."`.

**Fix.** The `U` and the quote must be adjacent to it.

**Test.** `TestOnlyAUnicodeIdentifierHidesNames`.

**Cost.** None is known.
