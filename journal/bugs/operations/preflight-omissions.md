# preflight passed a primary that cannot work

An independent tester (a model) dropped `plpgsql`. `preflight` passed, and the relay exited. It was also silent about `template1`, where every seed fails, and about `event_triggers = off`.

**Cause.** It had no such checks.

**Fix.** The first two are errors, and the last is a warning.

**Test.** `TestPreflightNeedsPLpgSQL`.

**Cost.** None.

## Refusals that only a store decided

`preflight` had its own query for two of the store's checks, and lacked the others: settings and time zones in generated columns, hashes of nested enums,
user-defined operator classes in partition keys and ranges, row types of tables that a store cannot create, and the parents of refused tables.

| Option | Verdict |
|---|---|
| Write the checks again as plain queries | They would drift, and one walks a tree in PL/pgSQL. |
| Seed a temporary store without rows | Exact, but it needs the capture functions on the primary, and PostgreSQL on the operator's machine. |
| **Create the store's own functions in `pg_temp`, in a transaction that is rolled back** | Chosen. Without that privilege the report says what it has not checked. |

After PostgreSQL 18.6's regression scripts, `preflight` listed the 32 tables that a replica then refused, and their 3 parents. That database has none of the
new cases, so `TestPreflightPredictsWhatIsAlteredAndRefused` has them. Its first run found the row types and the ranges.

**Locks.** Dropping a published table also locks its row of `pg_publication_rel`, which nothing can avoid. `preflight` warns if the tables are many enough for that to matter.
