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
