# CLUSTER and GRANT in one transaction caused a copy

Found by an independent tester (a model).

**Symptom.** Replicas copied a table that had a column with a missing value.

**Cause.** The audit took any later write of the table's pg_class row for a rewrite.

**Fix.** A column's row does not precede the rewrite if its transaction wrote an index's row earlier.

**Test.** `TestCommandAfterClusterCausesNoCopy` fails without the fix.

**Limits and cost.** By reading, the audit misses a conversion of such a column without event triggers if its transaction writes the column's row again. A further GRANT used to reveal that. [A later fix](../capture/hidden-rewrite.md) narrows this.
