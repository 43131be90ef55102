# A cast or operator that left its extension caused a seed

**Found by** a developer (a model), as a limit of [an earlier fix](seeds-after-accepted-ddl.md).

**Cause.** For `ALTER EXTENSION ... DROP`, PostgreSQL reports only the extension. The store so had a member too many.

**Fix.** Such a statement describes the casts and operators that belong to no extension. The store drops its script's object, and creates it from that description, as a seed does.

**Test.** `TestCastAndOperatorThatLeaveTheirExtensionNeedNoSeed` failed without the fix.

**Cost.** That statement scans `pg_cast` and `pg_operator`.

**Remains.** Replicas still seed if another object depends on it, such as a view or an operator class on an operator. Keeping the script's object would let apply reach what is now a user's code.
