# A function that was added to an extension was missing or outdated

**Found by** an independent tester (a model).

**Symptom.** After `ALTER EXTENSION ... ADD FUNCTION`, a seed left the function out, and `status` did not say so. The test found a wrong
answer too: a replica that already had the function kept its old body after `CREATE OR REPLACE`.

**Cause.** Capture described no member function with default privileges, because it assumed that the store's script creates every member.

**Fix.** A script records a function's membership and its other dependencies in one command, so their rows of `pg_depend` have equal `xmin` and `cmin`.
Capture now describes each member function without such a pair unless it is written in C, and the member operators of such functions.
The store adopts one that its script has created, and otherwise creates it as a user's function, which apply does not trust.
The rule also selects scripts' functions after `pg_upgrade`, or after an update has replaced them. Those are adopted.

**Ruled out.** Comparing with the `xmin` of `pg_extension` misses an `ADD` in the transaction of `CREATE EXTENSION`, and selects every old member after an update.

**Test.** `TestFunctionsAddedToExtensionAreReplicated`. It also shows the repair of an outdated body: any `ALTER FUNCTION` describes the function again.

**Cost.** A lookup in `pg_depend` for each member function and operator that is considered. It was not measured.

**Remains.** A seed still omits an added cast, and an added function in C. `ALTER EXTENSION ... DROP` of an added function needs no seed, but that of a script's function does:
indexes and generated columns of the store call it as the superuser, and its owner could then replace it. Following that in place was not attempted.
