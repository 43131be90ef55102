# VACUUM FULL of a catalog beside a savepoint stopped the decoder

Found by an independent tester (a model). A migration altered a table at the top level, in a released savepoint and at the top level again, while another session
rewrote `pg_class`. The next DDL on that table stopped the WAL decoder with `changes the unknown row`, and replicas seeded.

**Cause.** The decoder matches each moved tuple to a tracked version by its key and `xmin`. Two versions had the top level's `xmin`, and both addresses went to the first,
which the savepoint had deleted.

**Fix.** They go to the last. A transaction writes again only after its savepoints have ended, so a released savepoint has deleted any earlier version with the same `xmin`, and no
outcome makes that visible again.

**Test.** `TestCatalogRewriteBesideReleasedSavepoint`, which also restarts the decoder and rolls a later savepoint back.

**Cost.** None.
