# A type change above a generated child column caused a seed

**Found by** an independent tester (a model), on PostgreSQL 15: a partition generated a column that was ordinary in its parent. From 16 the store has that layout if it refuses only the parent's expression.

**Cause.** Before `ALTER COLUMN TYPE`, the store ran `DROP DEFAULT` on the parent, which recursed to the generated column and failed. Its `USING` clause is rejected there too.

**Fix.** Each descendant's default is dropped alone, and `USING` is left out if any of them generates the column.

**Test.** `TestTypeChangeAboveGeneratedColumn` failed on 15 and 18. **Cost.** One catalog query for each changed column.
