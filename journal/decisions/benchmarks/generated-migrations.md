# One generator of migrations for the benchmark, the fault runs and the differential test

**Problem.** Generated jobs were single transactions. A deployment is a series of commits, with concurrent commands between them, and its dashboards are what users see fail.

**Decision.** `job.GenerateMigration` returns the statements of Rails, Django or pg_partman, and one dashboard query that is true in every committed state. A table of expected row
and column counts changes in the same transaction as the schema. So all three users check prefixes without a model.

| Option | Outcome |
|---|---|
| Run the real tools | `test/schema` does so for Django. They need their runtimes, and give no seeds. |
| Add the migrations to the history checker's model | It has one transaction for each write, and a concurrent command has several that no client can mark. |
| Exact counts around a concurrent detach | Impossible for the same reason. The bounds admit both states between two updates. |

The time without Slipstream comes from an earlier run on the same primary, under the same bookings, before set-up. It has no replicas competing for CPUs, so it is a lower bound on a small machine.
A standby's dashboard is not checked: its query takes the snapshot before the locks, and can see a later column.
