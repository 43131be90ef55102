# The database's owner could not dump the primary

**Found by** an independent tester (a model). After set-up, `pg_dump` by the database's owner failed with `permission denied for schema slipstream`.

**Cause.** `pg_dump` locks and reads every table, and set-up granted nothing on its own.

**Fix.** Set-up grants `USAGE` and `SELECT` to `pg_database_owner`, and no `EXECUTE`. No table has a verifier. One had the rules of `pg_hba.conf`, which are now in `information_schema`, a schema that `pg_dump` omits.
A restore grants that `USAGE` before it revokes `EXECUTE` from `PUBLIC`, so the two functions that return verifiers or rules reject other roles in that state.

| Option, judged by reading | Verdict |
|---|---|
| Column privileges or row security | `pg_dump` fails on both. |
| Make the tables members of the extension `plpgsql` | `pg_restore --clean` could not drop the schema. |
| Keep the rules in a materialized view | An owner's job that refreshes all of `pg_matviews` would fail. |
| Grant to `PUBLIC` | Every role would see the tables in its introspection, and could block a repair. |

**Test.** `TestOwnerDumpsDatabaseAfterSetup`, whose first dump failed without the fix.

**Cost.** One table outside schema `slipstream`. If Slipstream's role is no superuser but may read `pg_hba.conf`, the owner can read the rules too, without their options.
A backup role with explicit grants needs them on this schema as well.
