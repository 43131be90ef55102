# A database name that is not ASCII caused a seed

**Found by** a developer (a model), as a limit of [an earlier fix](../definitions/seeds-after-accepted-ddl.md). Renaming a database that is not UTF-8 to such a name made every replica seed.

**Cause.** A name in `pg_database` has the encoding of the database in which it was given. It can so be invalid in the store's `template1`, in the replicated database, and in JSON files.
Replicas followed only the names that are valid in all three. A seed put the name into SQL too, so for the others it failed for good.

**Fix.** The name stays bytes. SQL statements use a placeholder name, which an update of the store's `pg_database` then replaces. `seeded.json` and `relay.json` hold a name that is not UTF-8 in Base64.

**Test.** `TestRenamedDatabaseNeedsNoSeed`. Its three new cases failed without the fix.

**Cost.** Two more row updates for each change of such a database's owner or privileges. The files are unchanged for every name that worked before, so their version is too.
