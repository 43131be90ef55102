# Objects failed permanently if they arrived before an extension's rows

An independent tester (a model) found the seed, and a developer (a model) the rest.

**Symptom.** A migration with `CREATE EXTENSION postgis`, an index on `ST_Transform` and an `INSERT` forced a seed. Once rejected rows no longer caused seeds,
the index stayed missing. A table and a view with `geography(Point, 4269)` stayed refused.

**Cause.** PostGIS reads `spatial_ref_sys`, which the store had not copied yet. Nothing retried these failures.

**Fix.** A failure whose reason names a ready table of an extension is retried once for each copy of that table.

**Test.** `TestFailuresAreRetriedOnceExtensionTableIsReady` sets up that state by hand, because the suite has no PostGIS.

**Cost.** These objects are unavailable until the retry. A lasting failure is retried once after each start. A reason that does not name the table is not retried.
