# A seed omitted casts and C functions that were added to an extension

A known issue, from a developer (a model). After `ALTER EXTENSION ... ADD`, a new replica lacked the object, and a cast to text used the type's text form instead.

**Cause.** The primary took every such member for one that the store's script creates.

**Fix.** It describes a cast whose membership was recorded by another command than the cast, and a C function whose membership is its newest dependency.
That also holds for a script's members after `pg_upgrade`, which the store adopts.

**Still open.** A C function that was replaced or moved after its addition looks like one that an update script has replaced. Calling it is an error.

**Test.** `TestSeedHasCastsAndCFunctionsThatWereAddedToAnExtension`.

**Cost.** After `pg_upgrade`, a seed describes the extensions' C functions too. That was not timed.
