# A command on a column overwrote the evidence of its rewrite

**Found by** an independent tester (a model), for columns with a missing value. An audit during an open `ALTER COLUMN` took the preceding `VACUUM FULL` for a conversion, and replicas copied the table.
On pgoutput, ordinary DDL on the column hid its conversion under `event_triggers = off`, and replicas kept the old rows.

**Cause.** The `cmin` of the column's row told the two apart, but an update overwrites it, even before its commit. The audit read the updater's value, and an event trigger sent none.

**Fix.** Both call `precedes_rewrite`, which ignores the `cmin` of a row with an `xmax`. Without the column's, it uses those of the table and its indexes.
On PostgreSQL 14, 16, 17 and 18, `VACUUM FULL` and `CLUSTER` wrote the table's row with command ID 2, or 6 with a TOAST table. A conversion used 3 or 7.

**Rejected.** A copy whenever the column's `cmin` is unknown would follow each `VACUUM FULL` that DDL on such a column follows closely.

**Tests.** `TestCommandTellsAConversionOfAMissingValueFromCluster` and `TestAuditDuringOpenCommandTellsAConversionFromVacuumFull` failed without the fix.

**Cost.** Take a column with a missing value and no default, in a table without a TOAST table. DDL on it before the next audit causes a copy after a `CLUSTER` that is not its transaction's first write.
It also does after `VACUUM FULL`, if it replaces the rows of the table and its first index too, as `OWNER TO` does.
