# Altering a composite type that a foreign table used forced a seed

Found by an independent tester (a model). `ALTER TYPE ... ALTER ATTRIBUTE ... TYPE` succeeded on the primary, and every replica seeded.

**Cause.** PostgreSQL refuses that command while a table stores the type, but a foreign table stores nothing. The store represents a foreign table as an empty ordinary one.

**Fix.** While it alters the columns of a relation, the store hides the type dependencies of those tables, inside the same transaction. That also covers a table's row type and arrays.

**Test.** `TestTypeChangesCopyOnlyAffectedTables`: `foreign_table`.

**Cost.** One more query for each relation whose columns change.
