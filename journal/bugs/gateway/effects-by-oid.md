# A view hid what its extension's function does

**Found by** the independent tests of 4bb018a: `view-with-dblink-writes-twice.sh`, `view-with-connectby-reads-stale-deferred-table.sh` and `k107-set-clause-in-parallel-worker-is-ignored.sh`.
A repeated first query wrote twice through `dblink`. SQL inside `connectby` was not checked. A `SET slipstream.max_staleness` clause had no effect and gave no error.

**Cause.** Effects belonged to a list of words, and a stored tree calls a function by its OID. The list also knew only `dblink` and `tablefunc`. The check for a `SET` reads the leader's parameters, which a parallel worker does not share.

**Fix.** A function in C has the effects of its name, also by its OID. Three further effects come from the store's catalog, and not from names:

- A volatile function in C or in another language than SQL and PL/pgSQL can have effects outside the transaction, so its caller is never repeated. A short list exempts libraries such as `uuid-ossp` and `pgcrypto`,
  which answers the [earlier objection](../definitions/repeated-dblink.md). If computed SQL calls such a function, the trace ends the repeatability.
- A function in C that is not immutable can run any SQL if its library imports a symbol `SPI_*`. PostGIS is exempt, because `ST_AsGeoJSON` would otherwise be traced.
- A query that calls an extension's function with such a `SET` clause gets `55000`, like one that calls any other.

**Test.** `TestFunctionWithExternalEffectsRunsOnce`, `TestFunctionThatRunsSQLIsCheckedUnderAnyName`, `TestSetClauseOfAnExtensionIsRefusedInAParallelWorker`.

**Cost.** After a conflict, a first query with a volatile function of an unlisted extension gets `40001` or `72000` instead of a retry. A function that is declared `STABLE` is believed to have no external effect.
