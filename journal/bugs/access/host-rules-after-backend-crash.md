# A backend's crash lost the loaded rules of pg_hba.conf

**Found by** an independent tester (a model); no release had it. One backend of the primary was killed while the file had an unloaded edit. Replicas then admitted a rejected role, or, with an invalid file, refused every login.

**Cause.** The table of loaded rules is unlogged, and crash recovery empties it while the postmaster keeps its rules. The relay then read the file.

**Fix.** The description marks the rules as lost, and a replica that has rules keeps them. The relay reads the file only if neither it nor a file of its `include` directives has been modified since the last load, or after a reload.

**Rejected.** A logged table would, by reading, join each publication `FOR ALL TABLES`, and fail its subscribers, since `pg_dump` omits it.

**Test.** `TestStoreKeepsHostRulesThatThePrimaryHasLost` failed without the fix.

**Open.** A replica that seeds from the primary in that state refuses logins, with the reason, until the primary reloads a valid file. An unloaded edit of an `@` file, or one that keeps the modification time, is still read after such a crash.

[A later change](../../decisions/access/secrets-outside-the-primary.md) removes the primary's table of rules.
