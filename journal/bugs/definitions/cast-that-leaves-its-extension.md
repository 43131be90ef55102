# A cast or operator that left its extension caused a seed

**Found by** a developer (a model), as a limit of [an earlier fix](seeds-after-accepted-ddl.md).

**Cause.** For `ALTER EXTENSION ... DROP`, PostgreSQL reports only the extension. The store so had a member too many.

**Fix.** Such a statement describes the casts and operators that belong to no extension. The store drops its script's object, and creates it from that description, as a seed does.

**Test.** `TestCastAndOperatorThatLeaveTheirExtensionNeedNoSeed` failed without the fix.

**Cost.** That statement scans `pg_cast` and `pg_operator`.

**An operator in use.** It cannot be dropped, so the store keeps the script's. That was first thought to let apply reach a user's code, but an operator only names a function, which is still a member.

**Remains.** Replicas still seed for a function that apply can reach, because a later replacement would run as the store's superuser, and for a cast that another cast depends on.
