# State that a definition leaves was lost or shared

**Found by** the independent tests of 4bb018a: `set-clause-creates-parameter-for-other-client`, `seed-from-function-reaches-other-client`, `setting-of-dynamic-sql-is-lost-on-primary`,
and a later test, `view-loses-setting-of-extension-function`. The manual admitted that a trigger's `work_mem` might not follow its session.

**How it showed.** After another client's call of a function with `SET app.tenant`, a policy hid all rows. Another client drew the numbers of a function's `setseed`.
A setting that dynamic SQL assigned on the primary was missing in later reads. `set_limit` in a view had no effect, also for a direct client of a replica.

**Cause.** On replicas, only a statement's own words counted for `setseed`, a `SET` clause had no effect, and neither had a C function below a view.
On the primary, `'%s'` passed for a name, only routines and triggers counted as callers, and a digest skipped most built-in parameters.

**Fix.** On replicas these effects pass through the graph of definitions, and through the trace of computed SQL. On the primary each export reads all settings, and probes each custom name that any statement or definition
assigns or reads. Views, policies, defaults, constraints and triggers count as callers. A read of a name that was never probed first asks the session's idle backend.

**Remainder.** If no text has a custom parameter's name before a full pool closes the backend, its value is lost. It cannot reach another client.

**Tests.** `TestBackendHandOver` (settings, seed), `TestStateOnPrimary` (settings, hidden names, hidden state, configured placeholder), and the generator `hidden seed`.
