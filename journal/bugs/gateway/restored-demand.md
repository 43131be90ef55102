# A caller erased its helper's demand

**Found by** an independent tester (a model). A helper ran `SET LOCAL slipstream.max_staleness = 0`, or set `min_lsn`. If its caller had a `SET` clause or a `RESET` of that setting, the read missed an acknowledged commit.

**Cause.** The store does not report `SET` commands. The gateway took an unchanged final value as proof that none had run.

**Fix.** A statement must meet the `SET` commands that it can reach if it can also restore that setting: by a clause, `RESET`, `set_config`, or a `SET` of the session's value.

**A computed command** still erased a demand, as a developer (a model) found by reading: `EXECUTE format('SET LOCAL ... = %L', previous)` had the helper's own demand, and a computed name had none.
The gateway now reads such commands from the context of their trace. Their values count as those of `set_config` do, and the constant `SET` commands of that setting count too.

**Tried and undone.** Requiring a function's unconditional `SET` that a read and a `RESET` follow. A tester (a model) got `72000` for commented-out commands and for functions that were never called, and stale rows for other forms of a read.

**Tests.** `TestCallerCannotEraseTheDemandOfAHelper`, `TestLaterCommandCannotEraseASetCommand`.

**Cost.** Such a `SET` counts even if it does not run, and beside a caller's constant `RESET` a computed value counts as `max_staleness = 0`. So a query that is not its transaction's first can get `72000`. `set_config` has neither cost.

**Remains**, as expected failures of the second test. A function can erase its own constant `SET`.
A [hidden trace](hidden-trace.md) or a [narrow client encoding](trace-in-client-encoding.md) hides a computed command too.
