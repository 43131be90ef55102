# An open change of a type blocked the copy of every table

**Found by** an independent tester (a model).

**Symptom.** While a transaction that had renamed an enum label stayed open, a table without that type could not be copied, and was unreadable for over 65 s.

**Cause.** A change of a type locks no user's table, so a copy took the lock on `slipstream.type_change` for a writer of all tables.

**Fix.** That lock counts only for a table that contains, at any depth, an enum with an updated label or a row type that the same transaction locks.

**Test.** `TestCopyIgnoresAnOpenChangeOfAnotherType`. `TestTableSnapshotWaitsForEarlierWritersAndTypeChanges` expected the wait for an unused enum, so its table now has a column of that type.

**Cost.** One recursive catalog query for each table and attempt, only while such a transaction is open.
