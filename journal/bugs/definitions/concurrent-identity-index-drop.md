# DROP INDEX CONCURRENTLY needed a relay

The developers (models) had documented it: without a running relay, the concurrent drop of a replica identity index failed after 10 s.

**Cause.** The table must be unpublished in the command's first transaction, which may write nothing before the command does. So the trigger asked a relay, through advisory locks.

**Fix.** The trigger declares a holdable cursor, which writes nothing. The first commit runs its query, and that unpublishes the table. A deferred trigger does not work, because queueing its event is a write.

**Test.** `TestIdentityIndexIsDroppedConcurrentlyWithoutARelay` replaces the test that expected the failure.

**Cost.** After a cancelled command, the session has the cursor `slipstream_index_drop` until its next `DROP INDEX`.
