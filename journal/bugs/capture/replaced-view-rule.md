# A replaced `_RETURN` rule was not captured

Found by an independent tester (a model).

**Symptom.** After `CREATE OR REPLACE RULE "_RETURN"`, a replica on pgoutput answered with the old query until the next audit, and then seeded.

**Cause.** Capture described a view only if the transaction had written its `pg_class` row. This command writes only `pg_rewrite`.

**Fix.** A written rule yields a patch with the query alone. The other fields are left out, because a concurrent `GRANT` can change them. Extension scripts are searched for written rules too.

**Test.** `TestReplacedViewRule`.

**Cost.** One more catalog lookup for each described relation.
