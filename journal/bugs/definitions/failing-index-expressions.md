# An index that only the store evaluates forced a seed

Found by an independent tester (a model). After `DROP INDEX` of an index on `(payload ->> 'reference')::int`, the first row
without an integer made every replica seed. So did such a row under a `--replica-index`.

**Cause.** So as not to end readers, the store only renamed a dropped index, and maintained it until a background drop.
Only errors about an entry's size were attributed to an index.

**Fix.** A dropped index gets the predicate `false` in the dropping commit, so no later write evaluates it. A write or a copy that
still fails retires the table's expression, partial and non-B-tree indexes in the same way: first those that the primary lacks, and
only then the others, which are built again. That also covers a row that commits during `DROP INDEX CONCURRENTLY`.

**Rejected.** Clearing `indisready`. VACUUM then skips the index, and a running index-only scan could return deleted rows.

**Corrected.** By reading, the first version left a plan valid that was being built for a partition during the drop, and which then
missed later rows. Retiring an index now invalidates all cached plans (migration 062). No test has that race.

**Test.** `TestFailingExpressionCostsOnlyItsIndexOrStatistics`.

**Cost.** The error names no index, so sound expression indexes of the same table can be built again.
