# A view that grouped by a new primary key was refused permanently

Found by an independent tester (a model).

**Symptom.** The view raised `must appear in the GROUP BY clause`, also after the key existed. One `CREATE SCHEMA` with a table and such a view did too.

**Cause.** The store has a primary key only once its index is built: after the other objects of a change, or in the background.

**Fix.** While the store parses a view, function or policy, it declares the missing keys in `pg_constraint`. No other transaction sees those rows. After an upgrade, the primary describes the refused objects again.

**Test.** `TestGroupingByKeyThatIsNotBuilt`, `TestUpgradeRepairsIncompleteDefinitions`.

**Cost.** None. A client's own query of this form still fails until the index is built.
