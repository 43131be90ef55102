# An older snapshot converted values to a later type

**Found by** the independent tests of 4bb018a: `k110-older-snapshot-uses-later-definition.sh`. A transaction that preceded the DDL accepted a new enum label from a row,
applied a domain's new constraint inside a composite type, and used a table's new column through `pg_input_is_valid`.

**Cause.** A conversion reads the newest catalog. The [earlier fix](new-label-on-old-snapshot.md) covered only a label in a constant, and a statement that names the domain or the row type itself.
It had left the rest because a physical standby answers in the same way, but that answer is of no single position.

**Fix.** After a new label or constraint, an older transaction gets `40001` if its statement can convert a value to that type or to one that contains it at any depth:
by a cast in its text, in a stored tree or in computed SQL, by a function that takes or returns the type, or by one that gets a type as a value. Computed SQL and those last functions also count after a change of the columns of a table.
A label also counts in the arguments of a Bind and in a document that `jsonb_populate_record` or the like converts. A label without an ASCII word ends every user of its enum. Statements that only read or compare stored values continue.

**Test.** `TestOlderSnapshotCannotConvertToALaterType`. It replaces the two steps of `TestOlderSnapshotSeesTheCatalogAsOnAStandby` that expected the standby's answer.

**Cost.** Five further queries of apply for each changed type, and one for changed columns. A cast to the enum gets a needless `40001`, [unless its operand is a constant or a parameter](cast-of-an-earlier-label.md).

**What remains** equals a standby: a cast to an enum that is written as a function call, `state(label)`, and a label in an argument that is announced while its Bind is on the way to the store.
Counting every use of an enum's name would cover the first, but a column often has the name of its type, so that would end most readers of its table.
