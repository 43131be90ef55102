# A transaction's first query used definitions from before its snapshot

Found by an independent tester (a model). After `BEGIN`, a query under `max_staleness = 0` ran a function's old body on
the new rows, also after `REVOKE EXECUTE`. `SET LOCAL ROLE` accepted a revoked role and denied a granted one.

The gateway opens the backend's transaction at the client's `BEGIN` and imports a later snapshot into it. PostgreSQL
reads invalidation messages only at a transaction's start and at a new lock, so whatever was resolved before the first
table lock came from the older caches. A staging block after a savepoint had the same gap.

Each block now records its catalog revision. If a newer one has been published before the import, a separate Parse or
`SET ROLE`, `refreshCatalogCaches` takes and releases a lock inside a savepoint. Beginning a new block would have worked
too, but would have moved `now()`.

Tests: `TestFirstQuerySeesDefinitionsThatFollowBegin`, `TestSetRoleSeesMembershipsThatFollowBegin`.
Cost: four more commands in the same write, only in a transaction that a schema change overtakes.
