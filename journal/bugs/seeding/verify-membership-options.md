# verify missed the options of a membership

**Found by** an independent tester (a model). A membership had `INHERIT` on the store and not on the primary, and `verify` reported no difference.

**Cause.** It compared only the names of the groups, and omitted some attributes of functions.

**Fix.** It compares `INHERIT` and `SET`, and a function's `LEAKPROOF`, `PARALLEL`, `SETOF` and argument modes. Before version 16 the member's own `INHERIT` stands for
the option, so a newer store compares equal. A superuser's `INHERIT` has no effect, and is ignored.

**Test.** `TestVerifyComparesMembershipOptionsAndLeakproof`.

**Cost.** None measured.
