# NOT LEAKPROOF on a built-in function was ignored

**Found by** the review of what the documents of 4bb018a admit.

**Symptom.** After `ALTER FUNCTION` of a built-in or an extension's function, a replica kept its volatility, cost, `PARALLEL` and `LEAKPROOF`. The last one decides whether a condition runs before a policy.

**Cause.** The description had only what determines the function's results.

**Fix.** It has those columns too, and the store copies them, except to a function that it has replaced.

**Limit.** A seed does not see an `ALTER` in the transaction of `CREATE EXTENSION`, which it cannot tell from the script's own. An upgrade does not repeat earlier changes.

**Test.** `TestPlannerPropertiesOfBuiltinFunctionsAreFollowed`.
