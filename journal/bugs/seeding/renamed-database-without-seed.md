# A renamed database made every replica seed

**Found by** an independent tester (a model); the seed was the cost of [the first fix](renamed-database.md).

**Cause.** `ALTER DATABASE ... RENAME` needs every session and prepared transaction of the database to end, and `seeded.json` and the base image hold the name too.

**Fix.** Apply commits the new name as a description. The periodic inspection, or the next start, reports the difference. The supervisor then withdraws the store,
writes the name into `pg_database`, and records it in `seeded.json`. If the recorded database does not exist, as after a crash between these
steps or the restore of an older image, the supervisor asks the store for the name.

**Ruled out.** Renaming before the commit: a batch that holds descriptions with both names would be rolled back and repeated for good.

**Test.** `TestRenamedDatabaseNeedsNoSeed`, on disk and in memory, with the loss of the files in memory after the rename.

**Cost.** One query in each inspection. The old name is served until the inspection after the commit, and reads are refused while apply restarts.

Later fixes cover [the name `postgres`](../definitions/seeds-after-accepted-ddl.md) and [other encodings](database-name-encoding.md).
