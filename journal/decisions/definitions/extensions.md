# What a store takes from an extension

## Problem

The store ran an extension's scripts and then trusted their results. pg_partman's `part_config` read as empty: adopting it began with `TRUNCATE`, which a foreign key
made fail, and the script's table stayed readable. An update script's `UPDATE` ran on the store and also arrived in the log. Policies cannot be members of an extension,
so none was described. Members belonged to the store's superuser, `SECURITY DEFINER` functions included. With its library preloaded, pg_cron ran the primary's jobs on the store.

## Options

| Option | Result |
|---|---|
| Drop the script's relations and create the described ones | Not built. Functions depend on their row types, so the drop cascades to the extension. |
| Keep the script's tables as private copies for later scripts | Not built. Functions would stay bound to the private row types. |
| Describe every member function | Not built. PostGIS has hundreds, each with several round trips in apply, and each would be a problem in `status` on a host without it. |
| Seed again at every update | Right, but all replicas stop at once for a PostGIS update. It is the fallback. |
| Reset a script's relation to bare columns and adopt it, or else quarantine it; compare code by digests | Chosen. |

A relation without a description is moved out of its name and guarded, so a failure to adopt fails closed. The tables that a script writes are found from the transaction's
locks and tuple counters. On the primary, a table whose columns a script alters is unpublished until the command ends, because replicas learn the layout only then.

For workers, a list of forbidden libraries would miss the next one, and `default_transaction_read_only` alone would still let jobs run. An empty server with
`max_worker_processes = 0` logs each registration without starting the worker, so the replica asks it.

## Wrong guesses

- The earlier test of an update passed although the store's script failed: the script's `DROP COLUMN` had arrived before it, and the failure was only recorded.
- Dropping a table's key broke a script's view that groups by it. Keys are now created before the last attempt at views.
- A composite type is a member through `pg_type`, not `pg_class`. An upgrade from d656498 with dblink showed it: the type was quarantined and a function denied.

## Resulting rules and constants

| Part of an extension | On a replica |
|---|---|
| Tables and their rows, views, policies, enums, domains, owners and privileges | The primary's, also after later `ALTER` commands, and also if the replica cannot install the extension. |
| Roles that its scripts create or alter | The primary's. |
| Constraints of its tables, triggers, rules, event triggers | Dropped or disabled. |
| Functions, operators and casts | The replica's own, compared with the primary's. Calling a function that differs is `permission denied`, and using an operator or cast that differs, or a member that the replica lacks, gives `55000`. `status` lists the extension. |
| A function or cast that `ALTER EXTENSION ... ADD` has added, and the function's operators | Replicated like a user's own. A seed omits a C function that was replaced or moved after that. |
| An immutable SQL function that names members without a schema, such as `ll_to_earth` 1.1 | If an index or a generated column calls it, it finds them in the extension's schema, whatever the reader's search path. |
| A `SECURITY DEFINER` function | Runs as its owner on the primary, who is no superuser on a replica. |
| Functions that write in a read-only transaction: `pg_surgery`, `pg_background`, `pg_truncate_visibility_map` | `permission denied`. |

If a replica cannot install the primary's version, it installs the default one. If it cannot install any, as with `pg_cron`, `postgis_topology` and a script that ends its session twice, like that of TimescaleDB, `status` gives the reason and the extension's functions, operators and casts give `55000`. Its base types are missing.
A query with an exception handler gets `55000` if it can use such a type or its functions.

A seed copies extensions' tables first. After `CREATE EXTENSION`, an object that needs such a table, as `ST_Transform` needs `spatial_ref_sys`, can be refused until that is copied.

A table that an extension creates without an event trigger is refused if it is managed, and else copied. Neither causes a seed.
A command that uses such a table or its new schema within about a second can cause one, as does a function, a type or a view without an event trigger.

A table is refused from the commit in which an extension takes it over. A change of `passive_extensions` or of `session_preload_libraries` takes effect with the next heartbeat.
On the wal source, a commit that writes one of the extension's tables with such columns is logged only once it is visible, so it also waits for a synchronous standby.

That is a table without inheritance whose unique indexes all have one column of a date, time, integer or `uuid` type, other than an integer with a default or identity, or a `gen_random_uuid()`.

- A function, operator or cast of its scripts is renamed, redefined or removed from the extension by hand. Removing an operator, an unused cast, or a function that only views and policies use needs no seed.
