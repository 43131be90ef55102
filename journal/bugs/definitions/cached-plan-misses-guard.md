# A cached plan missed a partition's guard

Found by an independent tester (a model). A prepared query on a partitioned table returned half of a transaction while one partition caught up.

**Cause.** The guard was installed while the query was being planned. PostgreSQL then invalidates only by the query's own relations, so the plan was cached without the guard.

**Fix.** `slipstream.install_guard` inserts and deletes a row of `pg_namespace`, which invalidates every plan, also one that is being built.

**Not chosen.** An update of an existing row would make apply's sessions wait for each other. Invalidating the ancestors misses inlined functions.

**Test.** `TestNoReadEscapesAGuard`.

**Cost.** All sessions of the store plan their statements again after each new table, copy or catch-up.
