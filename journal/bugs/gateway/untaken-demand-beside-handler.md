# A function with a handler was refused for a demand that it did not make

Found by an independent tester (a model), as a regression of `error-from-stale-snapshot.md`. A `set_config` of `min_lsn` in a branch that was not taken gave `72000`.

**Cause.** A caught error erases an assignment, so unchanged settings counted as an erased demand.

**Fix.** PL/pgSQL analyzes a statement when it first reaches it. The gateway discards the cached plans and traces the call. If no query tree has `set_config`, nothing was erased.

**A wrong turn.** The first version trusted the trace for SQL functions too. Another tester (a model) got a stale answer through an inlined one, which the trace omits.
`TestDemandOfAnInlinedFunctionHoldsBesideAHandler` shows it.

**Not chosen.** Dropping the rule would let a handler answer "not found" from a snapshot that misses the demand.

**Limit.** The needless refusal remains for a `SET` command in such a branch, and beside computed SQL, an assignment of `client_min_messages` or another `set_config`.

**Test.** `TestHandlerRequiresOnlyADemandThatWasAssigned`.

**Cost.** Each call of code that has both a handler and such a demand discards the session's cached plans.
