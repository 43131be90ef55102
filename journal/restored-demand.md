# A caller erased its helper's demand

**Found by** an independent tester (a model). A helper ran `SET LOCAL slipstream.max_staleness = 0`, or set `min_lsn`. If its caller had a `SET` clause or a `RESET` of that setting, the read missed an acknowledged commit.

**Cause.** The store does not report `SET` commands. The gateway took an unchanged final value as proof that none had run.

**Fix.** A statement must meet the `SET` commands that it can reach if it can also restore that setting: by a clause, `RESET`, `set_config`, or a `SET` of the session's value.

**Test.** `TestCallerCannotEraseTheDemandOfAHelper`.

**Cost.** Such a `SET` counts even if it does not run, and a computed value counts as `max_staleness = 0`. So a query that is not its transaction's first can get `72000`. `set_config` has neither cost.

**Remains**, by reading. A function can still erase its own `SET`, and a computed `SET` one of the same demand.
