# The types of an earlier release's store are renumbered in place

## Problem

Only a newly seeded store had [the primary's OIDs of types](type-oids.md). After an upgrade, a driver that shares its registered types among nodes still got wrong
results, until an operator seeded each replica again. Such a store also served no clone, and no routed session that uses a user-defined type beside a primary.

## Options

| Option | Result |
|---|---|
| Seed automatically | Rejected. It costs the whole database, and an upgrade promises no seed. |
| Drop and create everything that uses a type | Not built. It loses every column of an enum or an extension's type, although those values contain no OID of a type. |
| Renumber only the types that nothing embeds | Not built. One `enum[]` column would leave the whole store marked, because routers know one flag for each replica. |
| **Rewrite the catalogs, and copy the tables whose values embed an OID** | Chosen. It is one transaction, and any doubt rolls it back. |

The first guess was that a repair equals a seed. But only arrays, rows, ranges and multiranges store the OID of a type. A table with enums, domains, `geometry`, `vector`, `hstore` or `citext` keeps its files.

| Where an OID is | Treatment |
|---|---|
| Catalog columns | `pg_get_catalog_foreign_keys` lists them. They change in two passes through free OIDs, because old and new ones overlap and the indexes are unique. |
| Parsed expressions | Fields are selected by name. A mapped number in an unknown field is an error. A type modifier can equal an OID, as in `varchar(16900)`. |
| Constants | The header is rewritten after a check of its old value. A constant that nests further OIDs is an error. |
| `attmissingval`, `pg_statistic` | They are arrays even for a plain column. Rewriting their headers keeps the plans. Extended statistics with such types wait for the next `ANALYZE`. |
| Names of the store's own objects | The domains of array columns and the receive functions of domains are created again. |

## Why the server restarts twice

PostgreSQL's type cache never expects an OID to name another type, and an automatic `ANALYZE` that began earlier would store old OIDs afterwards. Locking `pg_class` instead would block
logins, which the replica takes for a hung store. The first stop also lets `pg_resetwal` move the counter out of the primary's range.

## When it fails

At first a store that could not be renumbered served its own OIDs, with a note in `status`. That was a wrong answer.

| Option | Result |
|---|---|
| Refuse the statements whose results or parameters have such a type | Not built. OIDs also reach a client inside binary records and arrays, through `pg_type`, and through `regtype`. No list of those would be complete by construction. |
| **Admit no client** | Chosen. The replica retries until the primary answers, gives up its prepared work, and seeds after a permanent error or three others. |

The price is that the first start after an upgrade needs the primary even for reads that accept any staleness.

## Cost

With a store of the real bbbd2b3 and 84 types, on PostgreSQL 16 and a busy machine, the step took 0.9 s including both stops.
A table that is copied again is unreadable on that replica meanwhile.

## Wrong guesses

- The type of an index column was taken for that of its entries and statistics. A BRIN or GiST index on an expression stores `anyrange`, and a GIN or hash index has statistics of
  its expression's type. Queries on such indexes failed for good with `cache lookup failed for type`, which `verify` does not see. The types within the expression now count, and the statistics' own headers decide.
- The shadow table of a load that was open at the old release's stop prevented the renumbering, because recovery drops it later. It is now dropped first, unless a pending commit may install it.
- `/readyz` ignored the copies, so a rolling upgrade could make a table unreadable on every replica. It now waits for them.
- A BRIN summary of a domain column was expected to name the domain. The index has the operator class's storage type.
- `slipstream.local_type` has rows even in a store that assigns no OIDs. After the renumbering they named other types.

## Resulting rules and constants

A store of release bbbd2b3 or earlier is renumbered before it admits a client, for which the replica waits for the primary. Its tables with user-defined composites, ranges or arrays of user-defined types are then copied again, and `/readyz` fails until they are readable.
It seeds instead if an expression has a constant that nests user-defined types, such as a non-empty array of composites, if it was killed in the commit of a load with such types, or after three failed attempts.
