# An older snapshot accepted a new enum label

Found by an independent tester (a model). A transaction that began before `ADD VALUE` could use the label, which the primary rejected at that position.

**Cause.** An enum's input function reads the newest catalog.

**Fix, in part.** A new label is an [addition](../access/additions-on-old-snapshots.md) for the statements that reach both a user of the enum and every word of the label. Either condition alone would end ordinary readers.

**Test.** `TestImplicitlyUsedObjectsEndOnlyTheirReaders`.

**Cost.** One more query of apply for each label.

**What remains.** A label without an ASCII word, one that comes from a parameter or an expression, and an altered row type with a computed name. Catching those would end every reader of the enum's tables, and all computed SQL at each `ADD COLUMN`.
In an experiment on PostgreSQL 18, a `REPEATABLE READ` transaction on a physical standby accepted a later label and a later row type too.
