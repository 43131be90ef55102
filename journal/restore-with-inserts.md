# A relay repaired in the middle of a restore

An independent tester (a model) restored a dump of `pg_dump --inserts` with `psql`. It failed on Slipstream's keys, and the user's indexes were then missing.

**Cause.** A relay recognizes a restore by its statements, and knew only `COPY` for data.

**Fix.** It also knows `INSERT` into a qualified table, `REFRESH`, security labels, session authorization and the statistics calls of PostgreSQL 18.

**Test.** `TestFindRestoreRecognizesEachKindOfStatement`.

**Cost.** A `psql` session that keeps running such statements delays a repair.
