# A store's types have the primary's OIDs

## Problem

Drivers register a user-defined type by its OID. Each store numbered its own types, so after a router had moved a session, pgx returned a composite as text, and could have decoded
another type in its place. A router that also sends statements to the primary makes that the usual case. A physical standby has the primary's OIDs.

## Options

| Option | Result |
|---|---|
| Translate on the wire | Not built. OIDs are in `RowDescription`, `ParameterDescription` and `Parse`, but also inside binary arrays and records, in binary `COPY`, and in any value computed from `pg_type`, which no gateway can recognize. Each row would have to be parsed. |
| `binary_upgrade_set_next_pg_type_oid` | Not built. It works only in a server started with `-b`. |
| Move the counter before each `CREATE` | Not built. Only `pg_resetwal` sets it, on a stopped server, and the primary's OIDs do not arrive in ascending order. |
| Renumber at the end of a seed or a transaction | Not built. Stored arrays, records and ranges, statistics and parsed expressions contain the OID by then. |
| **Renumber each type directly after its `CREATE`** | Chosen. Only a few catalog rows have the OID then. Reads and row changes cost nothing more. |

In an extension's script the next command already uses the type. An event trigger, which exists only during the script, renumbers after each command. It finds the primary's OIDs by the type's name.

`pg_resetwal` starts a new store's counter at 2^30, so its own types do not occupy the primary's OIDs. It stays below 2^31 for clients that read an OID as a signed integer.

## Fallback

A type that cannot get its OID keeps the store's own, and nothing is refused. The replica reports that, and a router ends a session that has read `pg_type` rather than move it between different OIDs.

| Case | Decision |
|---|---|
| A store of an earlier release | It is [renumbered in place](renumbering-earlier-stores.md). It admits no client before that. |
| A peer or a relay of bbbd2b3 describes no OIDs | The replica reads them on the primary, where they never change, and retries until that answers. Replicas are upgraded before relays, so this also happens during apply. Rejecting such peers was the alternative, and would not have covered the relays. |
| The OID is in use | No eviction: the occupant can be a shadow table that other sessions are writing. |

Polling alone told the routers up to a second after the commit. So the schema change itself sets the state, and the first one waits 1 s before its commit if a router is connected.
By then each router has probed the replica again, or has stopped using it. A refusal in the gateway would need no delay, but a new field in each routed request.

## Cost

PostgreSQL 18, three CPUs of a busy machine. Old and new alternate, three runs each.

| Measure | Before | After |
|---|---|---|
| Lag of one transaction that creates 1,000 partitions | 10.0, 12.3, 15.3 s | 11.5, 15.2, 12.3 s |
| Lag of four extensions (hstore, citext, ltree, isn) | 0.48, 0.51, 0.49 s | 0.62, 0.83, 0.65 s |

The noise exceeds the first difference. Timed alone, renumbering takes 0.65 ms for each table, the same for the first and the last 250 of 1,000. That is about 5% of the lag.

## Wrong guesses and traps

- `pg_depend` does not show every use. A whole-row reference has the row type's OID and depends at most on the relation, and a partition key can have one in the `CREATE` itself. That table keeps its OID.
- A script's relation that the store cannot adopt is quarantined and created again, and so held the OID that its replacement needed. It now gives the OID back.
- The signature of a prepared statement counted all user-defined types as one. A statement whose type had been dropped and created again moved to another connection without an error.
  Exact OIDs alone would drop every such statement in a fleet with one earlier store, so half of the hash has them, and is compared only if both sides know it.
- A rollback lets one session see two types with the same OID. The type cache reloads a row type; a test covers that.

## Checks

The differential test compares `pg_type` and each result's type OIDs with a standby's. It also passed with a primary whose counter started at 3,000,000,000. With one at 2^30, in the
store's own range, it passed without those two comparisons.

## A range's cached collation

The type cache keeps a range's collation and comparison function. If one session creates those, uses the range, rolls back and creates all again, that entry has the first collation's OID.
That is harmless: `CREATE COLLATION` loads the locale into a cache that the session never clears, and both attempts have one definition. `TestRangeKeepsItsCollationAfterRollback` checks it.
A store never reuses such an OID, so an outdated entry could at worst fail its lookup.
