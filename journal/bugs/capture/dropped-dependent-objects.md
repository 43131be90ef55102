# Teardown and repairs dropped a user's views and columns

Found by the independent tests of 4bb018a: `operator/teardown-drops-views-and-columns-of-user`. The manual admitted it for repairs.

**Cause.** Slipstream's tables and functions depend on each other, so all were dropped with `CASCADE`. That took a monitoring view, and a column of a table's row type with its values. The exit status was 0.

**Fix.** One query follows `pg_depend` from those objects, and the drop fails with the names of all dependents that are not their own parts. `teardown` runs it before it drops a slot.
A repair also gives users their `SELECT` and `USAGE` grants again.

**First version.** It took the constraint and the trigger of a renamed table of Slipstream's for the user's, which blocked that repair. An existing test showed it.

**Test.** `TestUsersDependentObjectsStopTeardownAndRepair`.

**Cost.** A repair now needs an operator if such an object exists, and replicas are stale until then.
