# A page writer rounded a generated column

Found by an independent tester (a model), by reading. `moddatetime` stores microseconds in a `timestamp(0)` column. A seed refused a table above 2 MiB that had
a second such column, generated as `coalesce(updated_at, created_at)`.

**Cause.** The temporary tables of `seed/heap` were created without type modifiers, so PostgreSQL added a cast to the expression that the real table lacks. The sum of the generated values then differed.

**Fix.** They are created with the modifiers, which a write to `pg_attribute` then removes.

**Test.** `TestPagesOfSeveralWritersEqualTheSourceAndAcceptWrites`, which also runs amcheck on tables of many layouts, before and after writes.

**Checked without a find,** with real processes, concurrent writes, a comparison with the primary and amcheck: a table of 1.2 GB through three kills, a move from memory to disk during a seed, and a disk that fills during one.
