# REASSIGN OWNED copied a table that had an earlier VACUUM FULL

**Found by** an independent tester (a model), as a regression of [another fix](../capture/conversion-before-untriggered-command.md). A table with a column privilege had a `VACUUM FULL` under release 76adb19.
After the upgrade, `REASSIGN OWNED` made replicas refuse and copy it.

**Cause.** That release never updated a column's stored file. A new `pg_attribute` row with another file looked like a conversion, and changed privileges no longer excused it.

**Fix.** They excuse it again while the stored description is from that release. And an unchanged OID of the TOAST table or of the default now rules out a conversion, which replaces both.

**Test.** `TestReassignOwnedAfterVacuumFullCausesNoCopy` failed in both cases without the fix.

**Cost.** On pgoutput, a change of privileges without event triggers hides a conversion as it did in that release, until the column is described again.
