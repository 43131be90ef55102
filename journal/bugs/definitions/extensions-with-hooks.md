# Extensions with hooks, fatal scripts and their own roles

All of this was reproduced with TimescaleDB 2.33 (development) on PostgreSQL 18, built from source. The project's tests use small extensions of their own.

## Rows that only a hook can read

A replica returned 24 of a hypertable's 72 rows, because compressed chunks are empty heaps, and `verify` agreed with it.

| Option | Result |
|---|---|
| Refuse by the extension's name | It misses Citus, masking extensions and whatever comes next. |
| Refuse every table if an unknown library is preloaded | It refuses ordinary databases. |
| Look for hook symbols in the library's file | It needs a superuser, and `pg_stat_statements` has a planner hook too. Not built. |
| Only `pg_depend` and triggers | A wrong guess: this version puts no trigger on a hypertable, and its chunks can be in any schema. |
| **A preloaded library, and evidence that ties the table to its extension** | Chosen: `managed_tables.sql`. The general evidence is a row of the extension's own tables. A list names only the extensions that are known to be harmless, so an unknown one errs towards a refusal. |

The query has to run before set-up, so it cannot use PL/pgSQL. `ts_stat` runs the computed queries, because `query_to_xml` needs libxml.

Inlined in `eligibility.sql`, it raised the CPU time of a `CREATE TABLE` from 16 to 21 ms without any such extension. The installed functions therefore call it only
after a short test, which costs 0.45 ms for each such command.

The primary decides, not each store. A store that preloads the library would still lack the extension's state, whose `regclass` values are OIDs of the primary,
and the chunks would have to be published and altered. An operator whose stores do run the extension says so with `slipstream_capture.passive_extensions`.

A takeover can write no system catalog, so the probe runs this query too, except for TimescaleDB, which takes no published table. On pgoutput a probe precedes each commit.
On the wal source it preceded only heartbeats, and until the next one a read that accepted staleness got 0 of a table's 1 rows.

| Option for the wal source | Result |
|---|---|
| Mark each commit that writes a table with a `regclass` or two `name` columns | Users' audit tables have that shape, and continuous marks keep replicas from publishing. |
| The heartbeat's probe lists the extensions' tables for the decoder | It misses a takeover that closely follows `CREATE EXTENSION`, and a busy table of the extension still needs continuous marks. |
| **Such a commit, or one that writes `pg_trigger` or `pg_seclabel`, gets pgoutput's probe** | Chosen: `relay/server/takeover.go`. It is marked only if the probe has changed. A table of no extension with hooks costs one query in 10 s. |

An exclusive lock on one of the extension's tables delays audits, and after 700 ms fails the capture of a concurrent command.

## A seed for each new chunk

An audit could create only a table without keys, defaults or parents, because deparsing needs locks. It now describes every new unpublished relation and schema.
Indexes follow when the table is published, and an ordinary default is deparsed without its table, so a locked chunk costs nothing. Only a lock on a new table with a generated column,
a partition bound or a policy still causes a seed.

A run of 36 TimescaleDB operations then found more: it renames and drops columns of compressed chunks, and creates schemas and views, all without event triggers.
A managed relation is refused and has no rows, so the audit simply describes it again.

A new table with a key still caused a seed. The first guess, the order of the audit's entries, was wrong: a capture of roles had published the table before any audit had described it.
A relay now publishes only what an audit has seen.

Creating an object late was a **wrong answer** if a command with event triggers had used it before the audit: a partitioned table had no partition, and so no rows.
Views, columns and the tables of a new schema stayed refused or missing. Describing every new partitioned table before each command that uses it would be quadratic in a migration,
and retrying each class of object would be a new mechanism. So such a use causes a seed again (`audit_late.go`), except by a default, which is set again.
A comment was lost because the audit required a table that the store had already created, and not one that it was about to create.
A composite type without an event trigger was missing for good: its relation depends internally on the type, so the audit did not require it. It now causes a seed, like other types.

After `DROP EXTENSION timescaledb`, its hook failed every statement of the relay's open connections, and replicas stayed stale. A session now reconnects after such an error.

## create_hypertable fails on a published table

It checks `pg_publication_rel` before it runs anything that fires an event.

| Option | Result |
|---|---|
| Wrap or overload the function | It changes the extension's objects, or the user's name resolution. |
| `TABLES IN SCHEMA`, which it does not check | Updates of every keyless table in the schema fail, and version 14 lacks it. |
| A trigger that publishes at the first write | It would be dumped and cloned to chunks, and first writers would block each other. |
| **Leave an empty candidate unpublished** | Chosen: `convertible_table.sql`. The price is that such a table is refused while it is empty, in databases with TimescaleDB only. |

A table with rows, or one that is partitioned by its serial key, still fails. Only leaving every table unpublished could prevent that.

## A script that ends its session

The session that would record the failure is gone, so the process remembers it. One ended session can be a restart of the store, so it takes two.
A trial in another session cannot see the transaction's schemas and would wait for its locks.

## A script that creates a role

The store's role took the name of the primary's. Dropping it at once would fail a second extension of the same transaction that grants to it, so it stays,
without attributes or privileges, until the primary's roles arrive. The same script can also grant memberships or `BYPASSRLS` that the primary has since
revoked, which a seed then restored. The role catalogs are now saved before each script and restored after it.
