# Migrations in a schema of 10,000 tables

## Problem

Each DDL commit did work in proportion to the whole schema. The replica loaded every table's definition again, `GRANT` and `DROP INDEX` scanned `pg_class` on the primary,
and each audit was decoded whole. The goal was a lag below 1 s.

## Changes

| Where | Change |
|---|---|
| Replica | Apply loads only the tables that a change names. A rename revises only the tables that use the renamed object. |
| Replica | Privileges, roles, settings and saved definitions are reconciled in sets. An index finds the foreign keys that refer to a table. SQL filters an audit's unchanged entries before they are decoded. |
| Primary | A `GRANT`'s candidates are the relations named by a word of its statement. They are complete if their new rows equal the transaction's counted writes to the catalogs; otherwise the scan runs. `DROP INDEX` finds its table in `pg_locks`. |
| Both | Periodic tasks that visit every relation or role skip periods in proportion to their cost. |
| Seed | Eight sessions create the tables. |

`TestDDLReadsNoRowsOfOtherTables` counts the catalog rows that are read, so it asserts no speed.

## Measurements

A 4-core VM ran the primary (PostgreSQL 18), a relay with the wal source and a replica. Each of the 10,000 empty tables had a serial key, a foreign key, a `UNIQUE` constraint and defaults.
The figure is the maximum lag of a marker row, without other load. They are single runs; a range covers several builds of the final hour. The old build ran with `pg_stat_statements` on the store, which exaggerates its lag.
The changes were not measured one by one.

| Migration | Before | After |
|---|---|---|
| 100 `ADD COLUMN` commits | 3.6 s | 0.38 s |
| 100 `CREATE INDEX` commits | 6.8 s | 0.31 s |
| 100 `DROP INDEX` commits | 9.3 s | 0.20 s; their time on the primary fell from 2.9 to 0.39 s |
| 100 `GRANT` commits | 7.3 s | 0.16 s; on the primary from 1.6 to 0.12 s |
| 100 `DROP COLUMN` in one transaction | 1.1 s | 0.55 s |
| `GRANT` on 1,400 tables | 5.9 s | 0.16 s |
| `GRANT` on 10,000 tables | 61 s | 1.0 s; `REVOKE` 1.3 s |
| `TRUNCATE`, `DROP` and `ADD COLUMN` on 300 partitions | | 0.2 to 0.3, 0.4 to 0.6 and 0.5 to 0.8 s |
| `DROP SCHEMA` with 300 tables | | 0.8 to 1.1 s |
| 100 renames | | 0.5 to 0.9 s |
| Creating 3,000 roles; then `ALTER DATABASE SET` | | 0.9 to 1.1 s; 0.5 to 0.8 s |
| Duration of a seed of 1,000 tables, without and with parallel sessions | 22 s | 7.5 s |
| Duration of a seed of 10,000 tables | 355 s, at its memory limit | 74 s |

These miss the goal. Their cost follows the number of objects or commits:

| Migration | Before | After | Cause |
|---|---|---|---|
| 1,000 `ADD COLUMN` commits | 82 s | 5.5 to 11 s | About 28 round trips, a commit and a snapshot for each. The primary needs 2.7 to 4 s. |
| 1,000 `DROP COLUMN` in one transaction | 21 s | 5.3 to 7.8 s | It is applied after its commit. |
| 300 partitions in one transaction | | 4.3 to 5.0 s | The store's own `CREATE` and `ATTACH` take 1.8 s. |
| 200 commits that each create or drop a view and a function | | 2.3 to 2.8 s, on pgoutput | It was 1.2 s on the wal source, before each change of a function had to check the function indexes. |
| 300 `CREATE TABLE` commits | | 4.9 to 7.6 s | |
| 20 `ALTER ROLE` in 2 s, with 3,000 roles | | 2.7 s | No snapshot is published while role changes continue, and each capture reads all roles. |
| 3,000 `DROP ROLE` commits | | 11 to 18 s | The same. |

One run on pgoutput gave 0.42 to 0.66 s for the first five migrations, 0.25 s for the `GRANT` on 1,400 tables, and 1.5 and 1.9 s for `GRANT` and `REVOKE` on 10,000.
Without DDL, no backend of the store or the primary then used more than 5% of a core.

## What did not help

- Two faster JSON libraries decoded only 1.6 times as fast, which did not justify a dependency. Large payloads are decoded in parallel instead.
- Disabling hash joins, to keep the catalog queries on their indexes, made the query of inherited memberships quadratic. It now uses `LATERAL`.
- Going from 36 to 28 round trips for each `ADD COLUMN` gave no gain that exceeded the noise. Neither did halving the search for function indexes, to 1.6 ms.

## A second profile

The time of each statement, and `perf` on the store, showed no dominant cost for tables. A partition took 13 ms in about 43 round trips: 1.8 ms for `ATTACH`, 1.2 for `CREATE TABLE`, 0.8 for its index,
1.3 for savepoints, and 0.1 to 0.5 for each other statement. The primary itself needs 7 ms. So serial apply after the commit cannot bring 300 partitions below 1 s.

| Change | Time in the store's statements, from one traced run |
|---|---|
| One `REVOKE` for each group, and one `DROP ROLE` for each capture | 2.1 to 0.35 s for 3,000 roles |
| A password, `LOGIN`, `VALID UNTIL` or a connection limit leaves the memberships and proxies alone | 27 ms less of about 140 for a capture of 3,000 roles |
| The uncaptured commits have their own column, so a role change does not compress the list of recent drops again | That statement took 2.3 s for 3,000 commits. It was not traced again. |
| A new partition does not reconcile its parent, prune its members or open a savepoint for its list of foreign keys | About ten round trips less |
| `LoadCatalog` uses generic plans | 1.5 to 0.9 ms for each `ADD COLUMN` |

Maximum lag in seconds, in alternating runs on the same VM, with 1,000 tables. This reader accepts a staleness of 60 s. With the default it gets no answer while the replica is behind, and measures the whole outage.

| Migration | Before | After |
|---|---|---|
| 3,000 `DROP ROLE` commits | 8.1, 8.1, 9.2 | 4.7, 14.6, 5.4. In the second run the primary also took three times as long; the cause is unknown. |
| 20 `ALTER ROLE` in 2 s, with 3,000 roles | 2.8, 2.6, 2.8 | 1.7, 2.4, 2.3 |
| 300 partitions in one transaction | 4.3, 4.1, 3.4 | 3.0, 2.9, 3.7 |
| 300 `CREATE TABLE` commits | 4.3, 3.2, 3.1 | 2.5, 3.2, 4.3 |
| 1,000 `ADD COLUMN` commits | 5.4, 5.6, 5.4 | 6.1, 6.4, 7.7 |
| 200 view and function commits | 1.9, 1.6, 2.0 | 2.0, 2.1, 2.7 |

The last two had become slower. The generic plan of the column query read all of `pg_opclass` for each column, and now has a `LATERAL` lookup. With that:

| Migration | Before | After |
|---|---|---|
| 300 `ADD COLUMN` commits | 1.7, 2.4, 2.2, 2.1 | 1.3, 1.7, 1.8, 1.6 |
| 300 `DROP COLUMN` in one transaction | 1.6, 1.9, 2.2, 2.6 | 1.8, 2.4, 2.3, 1.9 |
| 200 view and function commits | 1.3, 1.8, 1.8, 1.8 | 1.3, 1.7, 1.8, 1.7 |
| 300 partitions among 10,000 tables, once | 5.2 | 5.2 |

Attaching an empty partition directly, without `execute_without_rows`, gained nothing (541 and 550 ms for 300) and was removed.
A capture of 3,000 roles still takes about 0.1 s on the replica, most of it to decode unchanged roles, and describing them takes 60 ms on the primary.

## Not tried

- Publishing no snapshot between queued DDL commits, which is 15 to 25% of their time.
- Applying the DDL of unrelated tables in parallel, or before its commit.
- Capturing only the changed roles. A seed can see a state between two captures, which a difference would not correct.
- One commit of the store for a series of role commits.
