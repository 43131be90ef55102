# Moving an extension away from its prerequisite caused a seed

**Found by** an independent tester (a model). After `ALTER EXTENSION earthdistance SET SCHEMA`, every replica seeded again.

**Cause.** The digest of a function with an SQL body omitted only the schema of its own extension. After the move it contained the schema of `cube`, and the store compared
the digests before it had moved the extension. Moving `cube` outdated the stored digests likewise.

**Fix.** A digest omits the schemas of the required extensions too. The store also accepts the digest of release 76adb19, which stored descriptions and a primary have until the upgrade.

**Test.** `TestExtensionAndItsPrerequisiteMoveApart`.

**Cost.** The store computes two digests for each member when an extension changes.
