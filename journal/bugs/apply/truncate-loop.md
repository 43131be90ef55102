# A loop of TRUNCATE and INSERT stalled all tables

**Found by** an independent tester (a model).

**Symptom.** 1,000 iterations with 20 rows each took 7 s on the primary, and left every table stale for 107 s.

**Cause.** Each iteration got a shadow table. The commit installed each under one more nested savepoint, although the next `TRUNCATE` discarded its rows.

**Fix.** Rows get no shadow table if their chunk truncates the table again. A truncation cancels the installation of an earlier one, unless that is a load's. Only an exchange of files sets the savepoint.

**Rejected.** A limit of shadow tables for each table would leave a large last iteration without one.

**Test.** The case `truncate_loop` of `TestWorkOfACommitIsBounded`.

**Cost.** None measured. The loop then took 5.1 s on the primary and delayed the replica by 2.8 s. The commit still runs every truncation.
