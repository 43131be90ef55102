# A second command without an event trigger hid a conversion

**Found by** an independent tester (a model). On pgoutput, replicas kept the old rows if `REASSIGN OWNED` followed a conversion under `event_triggers = off` of a column with privileges.
The test also failed for a `GRANT` and for `SET STATISTICS` without event triggers.

**Causes.** The audit accepted a conversion only if the column's privileges were unchanged, and if the indexes' rows were not older than the column's.

**Fix.** Changed privileges excuse nothing, and indexes count as rebuilt since the previous audit. A cleared missing value is attributed to `VACUUM FULL` or `CLUSTER` only if the row's other fields are equal and its command ID is one that they can have.
An audit now also updates the known file of a column with privileges, or `REASSIGN OWNED` would copy each such table that was ever truncated.

**Tests.** `TestAuditFindsAConversionBeforeAnotherUntriggeredCommand` and `TestAuditFindsAConversionOfAMissingValue` failed without the fix.

**Cost.** A table with column privileges and [no TOAST table](../store/reassign-owned-after-rewrite.md) can be copied if it gets a new file and `REASSIGN OWNED` between two audits.

[A later fix](../definitions/conversion-before-detach.md) covers `DETACH PARTITION` and the last case of `VACUUM FULL`.
