# Rows that waited for a new key index passed a change of their types

Found by an independent tester (a model). One transaction gave a table above 32 MiB a new key, updated a row, and renamed two enum
labels, one to the other's old name. Replicas stored the other label, silently. A composite's attributes had the same effect.

**Cause.** Apply holds such rows back for the table's catch-up. A change of a type restarts running copies and catch-ups, but this
table is marked as one only at the end of the transaction.

**Fix.** A change of a type also revises each large table that the same transaction has altered. Held rows of an earlier revision make it need a copy.

**Test.** `TestEncodedValuesAreComparedByTheirMeaning`, case `held_labels`.

**Cost.** Such a table is copied instead of catching up, also if the changed type is not one of its own.
