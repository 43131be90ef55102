# The store refuses a scan of a deferred table

## Problem

Only the gateway's [comparison of names](deferred-schema-changes.md) kept a reader from a table whose changes were still queued. The independent tests of 4bb018a
[got past it in three ways](../../bugs/apply/stale-deferred-table.md), and each gave half of a transaction under `max_staleness = 0`. Any further gap in the names would do the same.

## Options

The figures are from PostgreSQL 18, 1,000 tables and three alternating runs, on four CPUs of a machine with a load average of 80.

| Option | Cost | Outcome |
|---|---|---|
| A permanent guard on every table | Planning and running a point query takes 34 to 36 µs instead of 15 to 17 µs, always | Rejected. |
| Trace every query during a deferral | Not measured | Rejected: the trace lacks what a parallel worker plans, and all readers of other tables would pay. |
| `CREATE STATISTICS` on each table that joins a deferral | 163 to 166 ms of the leader | Rejected: it also needs a lock that a vacuum or an index build holds, and all tables would wait for that. |
| **Insert the guards' catalog rows with one statement** | 57 to 70 ms of the leader, 2 ms for a single table, and 5 to 6 ms at the deferral's end | Chosen. It takes no lock on the tables. |

`store_deferral_guard.sql` has the invariants. Three details were not obvious:

- A backend caches a table's list of statistics objects. Updating the table's row of `pg_class` would invalidate that, but can collide with other writers of that row. Inserting and deleting a row of `pg_attribute` has the same effect.
- A table that the queue creates can be visible before its later rows are applied. Its ordinary guard now makes the same check, and is kept until no snapshot of the deferral remains.
- A guard runs only in planning, so each commit that adds tables to a deferral begins a plan epoch.

The gateway treats the guard's error like a deferred name: a first query waits and runs again, and a later one gets `40001`. Names still decide whether to wait before the first attempt, because not every statement can run twice.

## What a read costs

| Read | Added cost |
|---|---|
| Without a deferral, or of a table outside it | None for a statement. Each session discards its plans once for each commit that adds tables to a deferral. |
| Of a table after its deferral | About 19 µs for each plan, and none for a cached one, until the transactions of that time have ended and maintenance has removed the guard |

## Not covered

The planner has no such hook for a view, a function or a catalog, so only names protect those. The last known gap in the names was a role that is renamed to the name of a schema,
which `$user` then puts into the search path of its open sessions. The store now records renamed roles, and their schemas count as in every search path. The test deletes that record to reach the guard.
