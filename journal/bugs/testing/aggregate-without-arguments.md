# An aggregate of `(*)` was missing on replicas

Found by an independent tester (a model).

**Symptom.** A call gave 42883, and `status` showed a syntax error.

**Cause.** `pg_identify_object` names it `name()`, which `ALTER AGGREGATE` and `DROP AGGREGATE` reject. Setting its owner failed.

**Fix.** The store uses `ALTER ROUTINE` and `DROP ROUTINE` for aggregates.

**Test.** `TestAggregateDefinitions`.

**Cost.** None.
