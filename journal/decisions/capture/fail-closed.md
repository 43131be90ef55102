# A heartbeat proves that capture was intact

## Problem

A heartbeat proved only its own arrival. Each of these gave wrong answers as fresh on d656498, with a clean `status`:

| Cause | Result |
|---|---|
| `DROP PUBLICATION`, pgoutput, version 18 (which only warns) | The commits until the next set-up were lost. |
| `pg_restore --clean`, likewise | The restored heartbeat table kept working, and the replica served the old tables. |
| Primary and relay restored from one disk copy | The replica kept a lost commit. |

Also, `pg_restore --schema public` failed on the primary, because the event trigger had published a table before the dump's own `ALTER PUBLICATION`.

## Detection

| Option | Verdict |
|---|---|
| Check in the poll, once a second | Rejected: up to ten heartbeats would prove nothing. |
| Check that the triggers are enabled and the publication exists | Rejected: it misses a change that is undone between two checks. |
| A checking function on the primary | Rejected: it can be replaced too. The check is a plain query in the heartbeat's statement. |
| Treat every new row version (`xmin`) as a loss | Rejected: `VACUUM FULL` of the database or a `GRANT` would make all replicas seed. |
| **Compare a sum over the row versions, and the definitions only if it differs** | Chosen. It adds 83 buffer hits and 136 rows to a heartbeat's 5 hits (version 18, 400 tables). No step depends on the number of tables. Its time was not measured on an idle machine. |

Definitions alone would miss an undone change, so the event trigger compares them after each command on Slipstream's objects, and records a difference in `capture_gap`. Commands on event triggers fire no event
trigger, so for those, and for the publication, the row version is the definition. The publication's 10,000 members are too many for a heartbeat: the event trigger reverts a user's change of them in its own transaction,
and it costs a copy of those tables instead of a seed.

## Recovery

- Publishing a table under an open writer would deliver half of that transaction. Taking `SHARE ROW EXCLUSIVE` on every table would block all writes. So the repair takes no such lock, and the gap stays open until the
  transactions that had an id at its commit have ended.
- A payload that makes replicas seed is not enough: they would first apply the incomplete backlog, and before version 18 a walsender never gets past a dropped publication. So the relay starts a new log.
- A new log is not enough either. A paused relay can miss the whole gap, and its later heartbeats are valid. So the gap also ends with that payload.
- The first repair dropped the event triggers and created them again. That failed for a role that owns them but is no superuser. It now disables and enables those that are right.

## Restores

A dump contains Slipstream's objects. Members of an extension are not dumped, but a publication cannot be one, so they cannot be hidden. Instead:

- A relay repairs nothing while a restore is connected, because the restore's `CREATE` commands would then fail.
- The start trigger unpublishes a table before the dump adds it, and removes all objects before the dump's `CREATE SCHEMA slipstream`.
- Triggers discard restored rows of Slipstream's tables. A restore is recognized by its empty `search_path`.

## A restored primary

Only a replica knows of the lost commits if its relay was restored too. A counter on the primary catches up again, and "the position is a commit in the log" can hold by chance, because heartbeats have one size.
An incarnation in `History` would change every format, and nobody knows the fork's position afterwards. The last heartbeat's position and random nonce need no state on the primary, and any relay can check them with one read of its log.

## A table that stayed refused

A test failed intermittently: after `CREATE CAST` and `DROP CAST`, a table stayed refused. The first guess was that the drop's entry could not clear the refusal. That sequence passes.
The cause was a relay's poll *during* the dropping transaction: the command saw a published table and left it, and the relay saw the cast and unpublished it. Neither locks the table. Every table that a command
affects only through a type is now examined again by a relay after the commit, which also covers two transactions that each remove one of two reasons.

## A restore that begins during a set-up

`pg_restore --clean` once failed right after a restore with `--disable-triggers`. By the logs, the relay had found no restore and then repeated its set-up for that harmless change, which created again what the next restore had just dropped.
A repeated set-up now looks for a restore again just before its commit.

## Set-up, repair and teardown in detail

Give `preflight` the relays' `--source` and `--keyless-tables`. It names the source with its reason and measured load. It runs a replica's checks of generated columns and
partition keys in a transaction that it rolls back. It cannot see what depends on rows or on a replica's libraries, so it lists the other tables with stored generated columns as still to be checked.

| Object | Purpose |
|---|---|
| Publication `slipstream_wal` | It sends nothing, and lists the [tables that only the decoder delivers](../../../docs/wal-decoder.md). |
| Publications `slipstream_staging_1` to `16` | Each lists the new tables of one open transaction, which so [delays no other](../../../docs/schema-changes.md). The last four instead keep the tables whose rows include their [stored generated values](../../../docs/replicated-objects.md), also, from PostgreSQL 18 on, under `REPLICA IDENTITY FULL`. |

An upgrade during a dump creates the staging publications after that dump.

It drops this database's slots, also on the standbys of the DSN, then the event triggers, the publications and the schema. Last it resets the [replica identities](../../../docs/keyless-tables.md) that Slipstream has set; if a table stays busy, it fails and must be run again. A schema that holds objects of yours remains with those. Before it drops the schema, it waits up to 10 s for running DDL, and otherwise fails and must be run again. It needs no relay. A running
relay is disconnected and reported, but prepares the primary again, so stop the relays first. Slots of a Slipstream
installation in another database of the server are kept if the role can connect to that database, or if this database is a copy of it.

A second after an alteration, a relay repairs the objects, waits for the write transactions that are then open, and starts a new log.
When a reload adds a wildcard to `synchronous_standby_names`, a running relay acknowledges no later commit, and disconnects within a second.
