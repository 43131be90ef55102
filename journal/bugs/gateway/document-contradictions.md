# The documents contradicted each other

**Found by** an independent tester (a model), who listed ten contradictions. This is how each was settled.

| Contradiction | Outcome |
|---|---|
| A store in memory reported `durable_lsn` 0/0 after a crash. | [Fixed](../store/durable-position-after-crash.md). |
| DDL ends only the readers of its object, but some DDL ends all. | [Mostly fixed](ddl-that-ends-all-readers.md); the rest is a known issue. A move to disk restarts the store's server, which no session can outlive. |
| Switchovers and upgrades need no seed, but some do. | PostgreSQL 14 and 15 cannot create a logical slot on a standby, so pgoutput has nothing to continue from. A reviewer (a model) noted that the WAL decoder could bridge that gap on 15; that was not built. The upgrade seeds by itself only for generated values and partition keys that an earlier release computed wrongly. The promise now says so. |
| Only pgoutput answers wrongly after a catalog write, but wal left a case to the audit. | [Fixed](../sources/write-before-later-command.md) for superusers' logins. The README no longer says "only". |
| Unknown versions are refused, but an old replica connected to a newer relay. | [Fixed](../capture/restored-primary.md): a relay refuses it. |
| A superuser is required, but another role suffices. | The README was wrong. |
| A restored disk copy is detected, but only if a heartbeat was lost. | [Fixed](../capture/restore-after-optional-commit.md). |
| Whatever is missing gives `55000`, but an extension's functions are denied or absent. | [Fixed](../definitions/absent-extension-members.md): an absent member could give a wrong answer, and now gives `55000`. A function that differs is still `permission denied`, which the page says. |
| Readers never block apply, but DDL waits 200 ms for them. | The wait spares short queries a `40001`, and is a tenth of the bound on staleness. The README now states it. It grew with the number of altered tables, which is [fixed for consecutive DDL](readers-of-many-altered-tables.md). |
| `verify` reads a table once, or twice. | The help text was wrong. |
