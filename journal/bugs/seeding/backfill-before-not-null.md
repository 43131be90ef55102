# Two backfills before SET NOT NULL copied the table

**Found by** an independent tester (a model).

**Symptom.** One transaction added two columns, filled each with its own `UPDATE`, and set both `NOT NULL`. The catch-up failed with `23502`, and the whole table was copied.

**Cause.** Postponed rows are applied after all DDL of their transaction, so the first `UPDATE`'s rows met the later constraint.

**Fix.** The catch-up first reads its backlog. If a later change replaces or deletes every row with such a NULL, another value of that column stands in for it. No reader sees the table before the backlog's end.

**Rejected.** Clearing `attnotnull` during the catch-up would show a wrong catalog to an ORM that reloads it just after the migration.
Keeping the rows before the constraint would apply them serially at the commit, or copy the table.

**Tests.** `TestBackfillsBeforeNotNullNeedNoCopy`, `TestLastingNullIsNotReplaced`.

**Cost.** One more pass over a backlog whose tables have a `NOT NULL` column outside their key. It was not timed.

**Open.** The table is still copied if it has no key, since a logged NULL can then identify a stored row; above 4 million such rows; and if postponed rows violate the bounds of a later `ATTACH PARTITION`.
