# A burst in a drained job queue stalled every table

**Found by** an independent tester (a model). With `PRIMARY KEY (id)` and an index on `(scheduled_at, id)`, 20,000 updates left a replica stale for 46 s.

**Cause.** After the vacuum of an empty table that keeps its pages, the planner expects no rows at any size. Both indexes then cost the same, and it read the whole second one for each key.
Only [composite keys](../definitions/composite-key-lookup.md) named their index by its order.

**Fix.** A one-column key does so too if another index has that column after its first, or under another access method. The replica lists those tables once a second, and less often in large schemas.

**Rejected.** The ordered lookup for every table, because it takes about a tenth longer. Deciding when the table's definition is loaded, because a background build does not reload it.

**Test.** `TestKeyLookupInADrainedTableUsesTheKeyIndex` counts the index entries that are read.

**Cost.** One more catalog query a second. Those tables use the ordered lookup, and no longer the scan of adjacent keys.
