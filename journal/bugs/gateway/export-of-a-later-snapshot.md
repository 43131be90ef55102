# Reads got 25001 on stores of 14 and 15 after pg_export_snapshot was replaced

**Found by** a developer (a model), in one run of `TestDeferredSchemaChanges` and `TestSequenceValuesEqualTheStandbys` on PostgreSQL 14. No release had this bug.

**Cause.** The gateway had begun to replace `pg_export_snapshot` by a volatile function in PL/pgSQL. Under `READ COMMITTED` that takes a new snapshot, so the publisher exported a later one
than the same statement's `pg_current_snapshot` described, whenever maintenance or the deferred queue committed in between. The check for a reset of the isolation level compares the two.

**Wrong guess.** Both failing statements followed a new `DISCARD PLANS`, and the pattern for isolation resets had just been changed. Neither was involved.

**Fix.** The publisher calls the built-in function, which it finds by its OID.

**Test.** `TestLeaseDescribesTheSnapshotThatItExports`.
