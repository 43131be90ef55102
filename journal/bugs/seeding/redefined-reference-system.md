# A redefined spatial reference system kept its old projection

Found by an independent tester (a model). After an `UPDATE` of `spatial_ref_sys`, an index on `ST_Transform` found no rows, and a generated column kept the old easting, also for new rows.

**Cause.** Nothing followed a write to a table that immutable functions read, and PostGIS keeps a projection for the life of a session.

**Fix.** A trigger of the store rejects apply's update or deletion of a row there, and so does a truncation. Apply starts again with new sessions. It first retires the indexes
and schedules copies of the tables whose expressions can read the table. A copy refuses a table whose rows still have the old generated values.

**Rejected.** Rejecting the write only while such an expression exists: a session can have the projection of an index that was just dropped.

**Still open.** A change is missed while `spatial_ref_sys` itself is being copied, and between one change and the moment at which the replica has caught up with it.

**Attempt that was not kept.** A schema change that schedules a copy of `spatial_ref_sys` was rejected like a write to it. That corrected the test's rewrite, and `CREATE EXTENSION` still caused no seed.
But every such copy would then rebuild the indexes and copy the tables that use the table, even if no row has changed. It also covers neither `resync` nor the time of catching up. A fix has to compare the rows before and after a copy, and then end apply's sessions.

**Test.** `TestPostGISRedefinedReferenceSystemIsFollowed`.

**Cost.** Each such write restarts apply, and rebuilds those indexes and tables whichever SRID they use.

## Closed by three invariants

`reference_systems.go` states them. The trigger is disabled at every copy of the table too. While it is disabled no user of the table is readable or built, and it is enabled only at a start of apply.

**Why the restart comes last.** The first design restarted apply when the trigger was disabled, and then had to keep every session from evaluating a projection until it was enabled again.
Inline index builds and shadow tables evaluate them, and `resync` runs beside apply, so each needed its own rule. With the restart at the end, whatever a session has cached meanwhile is gone.

**Cost.** One more restart of apply after `CREATE EXTENSION postgis`, after a redefinition and after a copy of `spatial_ref_sys`. All background index builds wait until then.
The test now also has two redefinitions during a catch-up and a `resync`, on both sources.
