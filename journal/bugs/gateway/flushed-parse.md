# DDL after a Parse and Flush failed the next query

**Found by** an independent tester (a model), with the messages of asyncpg's `prepare()`. After DDL on the parsed table, the session's first query of any table got `40001`.

**Cause.** The block of the Parse stays open until Sync and holds the table's lock. Apply ended it, and the gateway reported that like the end of a snapshot.

**Fix.** A block without a snapshot or a named portal is dropped silently. The next one repeats its settings and savepoints.

**Test.** `TestSchemaChangeSparesAFlushedParse`.

**Cost.** None.
