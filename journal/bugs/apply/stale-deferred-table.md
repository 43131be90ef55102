# Readers and login triggers used deferred tables

**Found by** the independent tests of 4bb018a. Each read showed half of a transaction under `max_staleness = 0`, and the login admitted a role that the primary refused.

| Script | Cause | Fix of the names |
|---|---|---|
| `deferred-table-is-stale-after-change-of-default-search-path.sh` | The gateway inferred a session's search path from the present defaults, but a session keeps those of its login. | It reads `search_path` and the role from the backend at the login. That also covers escapes in `options`, `--store-setting`, and conflicts with additions. |
| `login-trigger-reads-stale-deferred-table.sh` | The gateway did find the name, and interrupted the block. But only a forwarded result checks for that, so the login raced with the cancel request. The tester's guess, a missing edge in the graph, was wrong. | The login waits for deferred names like a first query, and checks its result. |
| `view-with-connectby-reads-stale-deferred-table.sh` | [A call by OID lacked the effects of the name](../gateway/effects-by-oid.md). | See there. |

**Fix of the class.** [The store refuses the scan](../../decisions/apply/store-guard-of-deferred-tables.md), whatever the names say.

**Test.** `TestStoreRefusesDeferredTables`.
