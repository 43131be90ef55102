# A prepared query was refused for a partition that it would skip

Found by an independent tester (a model). From its sixth execution on, a prepared lookup got `55000` because a sibling partition was not replicated.

**Cause.** A guard runs in planning, and a generic plan has every partition.

**Fix.** The gateway's definitions include each ancestor of an unreadable partition. A statement that can reach one, also through a view or function, runs with `plan_cache_mode = force_custom_plan`.

**Not chosen.** Repeating the query after the refusal works only for a transaction's first query.

**Tests.** `TestPreparedQuerySkipsAnUnreplicatedPartition`, `TestCopyOfPartitionChangesTheCatalogVersion`.

**Cost.** Such a transaction plans each execution, and `SHOW` reveals the setting. After a copy, that lasts until the next schema change. The trait's bit leaves 23 distinct demands in definitions instead of 24; further ones are merged.

**What remains.** A partition that only the executor prunes, as by `now()` or a subquery, still refuses the read with its reason.
