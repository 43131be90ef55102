# A new partition beside a change of a type forced a seed

An independent tester (a model) attached a partition with integer bounds, while another transaction added an attribute to the type of a column outside the partition key. Every replica seeded.

**Cause.** A bound is SQL text, which a concurrent change of its type can outdate. The check took every bound of a table that contains the type for a value of it.
The check for renamed enum labels did the same.

**Fix.** A bound counts only if it has a quoted literal, and a column or an expression of the partition key contains the type.
The new partition is copied, like any new table beside such a change.

**Test.** `TestTypeChangesCopyOnlyAffectedTables`: `partition_beside_attribute` and `partition_beside_label`. `in_key_column` and `in_key_expression` show that an outdated bound still causes a seed.

**Cost.** One query for each partition that is attached beside such a change.
