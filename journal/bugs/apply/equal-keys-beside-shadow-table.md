# The fallback for equal keys divided a shadow table's rows in two ways

Found by an independent tester (a model). One job reloaded a table with a `char` key, replaced another table's keys by equal ones
with other bytes, and updated the loaded rows. Those updates found too few rows, and replicas seeded.

**Cause.** The fallback changes the routing of all tables, but restarted only at the first chunk of an ordinary one. So a shadow
table's updates went to other workers than its inserts.

**Fix.** A transaction with DDL or `TRUNCATE` restarts at its first chunk.

**Test.** `TestEncodedValuesAreComparedByTheirMeaning`, case `equal_keys_beside_shadow`.

**Cost.** Such a transaction applies its earlier rows once more.
