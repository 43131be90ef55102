# A generated column with a JSON constructor caused a seed

**Found by** an independent tester (a model). An ordinary owner added a stored column `JSON_ARRAY(s)`, where the enum `s` has an immutable cast to json. Every replica seeded again.

**Cause.** The constructor calls that cast without a recorded dependency, so the check for user-defined code passed. The store's [wrapper](../../decisions/definitions/schema-casts.md) of the cast is
not immutable, so `ADD COLUMN` failed. `SET EXPRESSION` had the same fault.

**Fix.** An expression with such a constructor is first tried on an empty table. A failure refuses only the tables that have the column.

**Rejected.** Tolerating the failure of the real statement would have missed inheritance children, which get the column from their parent's statement.

**Test.** `TestJSONConstructorWithUserCastRefusesOnlyItsTable`.

**Cost.** Three more statements for each such column.
