# A count of catalog rows depended on autovacuum

Found by the independent tests of 4bb018a: `.ci/run` failed on a fresh clone, on PostgreSQL 14. `TestCaptureReadsOnlyTouchedObjects` counted 2,685 rows with 200 tables
and 3,105 with 400, and allows a difference of 300. Alone it passed 20 of 20 times.

**Cause.** The count had two parts that do not depend on the number of tables. Each round of commands left dead catalog rows that the fixture's logical slot kept, so two rounds
differed by 218 without any disturbance. And a vacuum of a catalog between the warm-up and the measured round invalidates plans and caches: one that I ran there added 175 to 470 rows.
Autovacuum first runs after up to a minute, which the test lasts only on a busy machine.

**Fix.** The test drops the slot, turns autovacuum off and vacuums before each round. Its limit is unchanged. Three runs on each of PostgreSQL 14 to 18 gave identical counts, with differences of 129 to 148.
