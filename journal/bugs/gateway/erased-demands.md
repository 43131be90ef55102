# A later assignment or a handler erased a demand

**Found by** an independent tester (a model). Of two views in one query that each set `max_staleness`, only the last counted. A function that caught an error lost its demand
if the session had a `min_lsn`. Both read stale rows as fresh. Three known limits had the same cause: a needless `72000` for an unreached `set_config` beside dynamic SQL, an undetected
misspelled setting in a function, and, on 14 and 15, unpublished rows before the error of a computed reset of `transaction_isolation`.

**Cause.** The gateway saw only the values that a query left, and guessed the rest from words.

**Fix.** The store's `set_config` is an inlined wrapper. For a `slipstream.` name or `transaction_isolation` it first sends an `INFO` notice, which neither a handler nor a setting suppresses.
The query must meet every reported demand. `SET` commands are still judged by their words, now also beside another demand. A computed `RESET` is read from the context of its trace.
This replaces the rule of [untaken-demand-beside-handler](untaken-demand-beside-handler.md).

**A wrong turn.** The first wrapper passed the report's result as the value. With a volatile argument it was never inlined, and recursed until the stack was full.

**Tests.** `TestErasedDemandsStillHold`, `TestComputedNamesThatEscapeTheChecks`.

**Cost.** Planning a `set_config` inlines two functions; that was not measured. A value that `set_config` assigns is a demand even if the query resets it.

**What remains.** A function can replace its own [`SET`](restored-demand.md). An unreached `SET` beside a handler or another demand still counts.

**Tried without success:** seeing through a raised `client_min_messages`, which hides the trace, and so a computed `xmin` or `RESET`. A table's guard could report it, but ready tables have none.
Deleting the system columns from the store's `pg_attribute` would resolve `xmin` to a variable or an outer column instead. Refusing all such code would refuse ordinary functions. None was built.
