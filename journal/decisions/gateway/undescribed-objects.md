# The primary lists the objects that no description covers

**Problem.** A store did not know that the primary had a foreign server, a publication or default privileges. Its catalogs were empty, and a handler hid the error of a lookup.
Each kind had been added to a list only after a test had found it.

| Option | Verdict |
|---|---|
| Describe each kind in the event triggers | It is another list, and tablespaces fire no trigger. |
| Ask the primary when a query has a handler | Reads would depend on the primary. |
| **Set-up derives one query from every catalog with OIDs, except those that are described** | Chosen. The names are a field of the database's description, and part of the hash that precedes each heartbeat. |

The store subtracts the names that it has, so an extension's members need no special case.

**What a missing object refuses.** Treating each as a missing name would refuse all dynamic SQL under a handler in any database with a publication or default privileges.
So a known kind names the functions or the keyword through which a read can reach it, and only an unknown kind counts by its name.

A catalog is refused while it lacks an object, except `pg_am`, `pg_language`, `pg_opclass`, `pg_opfamily`, `pg_publication` and `pg_tablespace`. `\d` and drivers join those for ordinary tables.

**Left out.** `pg_database`: each `CREATE DATABASE` in the cluster would capture all roles again.

**Cost.** Each heartbeat reads 15 small catalogs on PostgreSQL 18, which took 0.34 ms (best of 300 calls) with PostGIS and btree_gist. A new object of these kinds causes one capture of the roles.

**The refusal is too wide.** A guard acts in planning, so it also fails a query that joins a refused catalog and needs none of its rows, which 4bb018a answered correctly.
It was kept, because an empty list of default privileges or foreign servers is a wrong answer, and `pg_trigger` already behaves so. The fix is to store those rows, beginning with `pg_default_acl` and `pg_foreign_table`.
