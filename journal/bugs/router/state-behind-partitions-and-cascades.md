# A trigger of a partition or of a cascade did not pin its session

Found by a test of session state by a tester who had not written it, with the script `seed-behind-partition-or-cascade-is-lost`.

**Symptom.** A trigger called `setseed`, on a partition or on a table with `ON DELETE CASCADE`. The statement named only the parent or the referenced table.
A full pool then closed the backend, and `random()` returned other values than in PostgreSQL.

**Cause.** Hidden state spread along `pg_depend`, which has no edge from a table to the others that its writes reach.

**Fix.** `listDependenciesSQL` adds `pg_inherits`, and the foreign keys whose actions write. Any statement on the primary that names such a table now pins its session.
Operators and casts remain a known issue, as does a partition that is attached after the router has read the definitions.

**Test.** `TestStateWithOneConnection/indirect_triggers`.
