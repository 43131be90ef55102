# A publication that sends nothing marks the tables that only the decoder delivers

## Problem

Two kinds of table could not be in an ordinary publication, although the WAL has all that a replica needs.

| Table | What PostgreSQL does if it is published |
|---|---|
| Keyless, with a virtual generated column, which is version 18's default kind | It rejects updates under `REPLICA IDENTITY FULL`. These were 22 of the 32 refusals in its regression database. |
| With an array of a type without a send function, such as `raster[]` | pgoutput fails at the first such row, which stops its relay for every table. |

The danger of delivering them on one source is a failover: a pgoutput log has no sign of their updates, so a replica would serve old rows as fresh.

## Options, by reading

| Option | Verdict |
|---|---|
| A replica refuses them while its relay has pgoutput | Catch-ups, copies and `verify` have their own subscriptions, and a relay that follows other relays mixes sources in one log. Each would need the rule. |
| A trigger that requests a copy on pgoutput | It shows in dumps, and each write would cost a copy. |
| The decoder selects them from its catalogs, like materialized views | Audits, locks and rewrites all ask whether a table is published, and each would need the exception. |
| An existing staging publication, altered to send nothing | The functions of the last release would stage ordinary tables in it. |
| **A new publication with `publish = ''`, and members only while no relay has a logical slot** | Chosen. The refusal is an ordinary description in every log, so replicas need no rule. |

A new pgoutput relay creates its slot, unpublishes the members, and starts its log at the end of the WAL. It does so even if it finds none, because another relay can have
unpublished them after the slot's position. The price is that one pgoutput relay, or its abandoned slot, refuses these tables on all replicas.

## Arrays

They travel as their stored bytes, like [the six rounded types](extension-types.md#stored-bytes-for-six-types), with the element type's OID cleared. The decoder then needs no text for
bounds and NULLs, and a `box2d[]` is exact. A composite with such a field stays refused: its stored form has the lengths of dropped attributes, and can have the OIDs of enums.

**Tests.** `TestKeylessTablesWithAVirtualColumnAreReplicatedOnTheWALSource`, `TestPgoutputRelayWithdrawsTheTablesThatItCannotDeliver`, and the arrays in the tests named `...TypesStayOnTheWALDecoder`.

## Result

After PostgreSQL 18.6's regression scripts, 628 tables matched the primary and 10 were refused: 4 are unlogged, 3 hold `regclass` and 3 hold a base type of no extension.
With the conditions on array types inside the eligibility query, each of its runs took 3.6 ms in place of 2.0, so they are functions.

All 596 tables of Pagila, MusicBrainz and `pgbench -i` were equal on both sources, loaded before and after a replica's start. 37 of MusicBrainz's indexes were left out:
one function has a semicolon in a comment, and another declares `unaccent` again in C. Both now count as pure. Its index on `ll_to_earth` is still left out.
