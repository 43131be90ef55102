# A repeated query ran dblink twice

**Found by** an independent tester (a model). A first query that met a replaced function or assigned a demand ran again. Its `dblink_exec` inserted twice, `dblink_fetch` skipped rows, and `random` skipped numbers after `setseed`.

**Cause.** The list of [effects that survive a rollback](../gateway/lasting-effects.md) had only prepared statements and held cursors.

**Fix.** It also has the functions of dblink, through any view or function, and `random` in the text of a query once the session has named `setseed`.

**Considered and dropped.** Every volatile C function. That includes `uuid_generate_v4`, whose queries would lose their retry.

**Test.** `TestQueryWithEffectsOutsideItsTransactionRunsOnce`.

**Cost.** Such a query gets `40001` or `72000` instead of a retry. Another extension's function with outside effects can still run twice.
