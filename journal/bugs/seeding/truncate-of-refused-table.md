# A table stayed refused after TRUNCATE had removed the rejected row

Found by an independent tester (a model). After `TRUNCATE` of a partition with a row that the store assigns elsewhere, its parent stayed refused until a `resync`.

**Cause.** Apply skips all changes of an unreplicated table, and only a schema change reconsidered it. The same held for any table that was refused for a value.

**Fix.** A `TRUNCATE` reconsiders the table as a schema change does. It is then copied, unless its definition is the reason.

**Not chosen.** Making it ready at once: the truncating transaction can have further rows that apply has skipped.

**Test.** `TestPartitionViolationRefusesAncestors`.

**Cost.** One more query for a `TRUNCATE` of a table that is not ready. A `DELETE` of the row still needs a `resync`.
