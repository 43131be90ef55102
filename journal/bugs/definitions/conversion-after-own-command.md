# An earlier command of its transaction hid a conversion

**Found by** an independent tester (a model), as a relative of [hidden rewrites](../capture/hidden-rewrite.md).

**Symptom.** On pgoutput, replicas kept the old rows if one transaction altered or added a column, and then converted it under `event_triggers = off`.

**Cause.** The audit recognized a new version of the column's row only by its `xmin`, and one transaction had written both versions.

**Fix.** A column's storage also records `cmin`, and a later command of the same writer counts as a new version.

**Test.** `TestAuditFindsAConversionAfterACommandOfItsTransaction`. It also checks that `CLUSTER` and a rolled-back command cause no copy.

**Cost.** One more field in each column's description. A description of an earlier release lacks it, and is compared as before.

**Remains.** An update or lock of the row overwrites or invalidates its `cmin`, so a third command on that column before the audit still hides the conversion.
So does `REASSIGN OWNED` if the column has a privilege. By reading, ignoring the changed privileges would copy every such table that was truncated or clustered since its description.

[A later change](../capture/conversion-evidence.md) takes up what this left open.
