# A typed table lost its type

Found by an independent tester (a model).

**Symptom.** A function on the type could not be called with a row of a table that was created `OF` that type.

**Cause.** `reloftype` was not described.

**Fix.** It is described. The store clears it before it alters the columns of the table or the type, and sets it at the end of the change.

**Test.** `TestTypedTableKeepsItsType`.

**Cost.** None. An existing table gets its type with `ALTER TABLE ... OF`.
