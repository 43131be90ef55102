# A relay repaired in the middle of a restore

An independent tester (a model) restored a dump of `pg_dump --inserts` with `psql`. It failed on Slipstream's keys, and the user's indexes were then missing.

**Cause.** A relay recognizes a restore by its statements, and knew only `COPY` for data.

**Fix.** It also knows security labels, session authorization, the statistics calls of PostgreSQL 18, and `INSERT` while Slipstream's own table has no key yet.
The first attempt counted every `INSERT` into a qualified table. Another tester (a model) showed that an ordinary `psql` job then prevented every repair.

**Test.** `TestFindRestoreRecognizesEachKindOfStatement`.

**Cost.** None.
