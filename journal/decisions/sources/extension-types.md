# Extension types on the WAL decoder: send formats, with stored bytes only where text is rounded

**Problem.** One PostGIS, pgvector or `jsonpath` column moved a whole database to pgoutput, which cannot carry the full load. The first such value on a running fleet
[made every replica seed](../../bugs/sources/first-undecodable-value.md).

## Options

1. **Raw datums.** The log has the stored bytes, and the store turns them into a value with `byteasend` under another signature.
2. **Send formats.** Go converts the stored bytes to what the type's send function returns, as for the built-in types.

CPU time for one value, on PostgreSQL 18.6, PostGIS 3.6.3 and pgvector 0.8.1, on three CPUs of a busy machine. Each cell has the range of three runs, alternating on the store.
The store inserts into an unlogged table without indexes: by binary `COPY` for a send format, and by `INSERT ... SELECT` from an array for raw datums.

| Value | Bytes: send, raw | Relay, ns: convert | copy | Store, µs: send | raw |
|---|---|---|---|---|---|
| `geometry` point | 25, 28 | 46–48 | 9–10 | 0.32–0.46 | 0.65–0.77 |
| `geography` point | 25, 28 | | | 0.46–0.56 | 0.51–0.75 |
| `geometry` polygon of 33 points | 541, 564 | 65–72 | 22–23 | 1.2–1.7 | 2.6–3.0 |
| `geography` polygon of 33 points | 545, 572 | | | 10.2–11.1 | 1.5–1.8 |
| `vector(384)` | 1,540, 1,540 | 1,262–1,358 | 34–36 | 6.7–7.4 | 5.0–6.5 |
| `jsonpath` of 40 characters | 41, 162 | 559–599 | 14 | 2.6 | 1.2–1.3 |

Neither is faster throughout. Raw wins clearly only for geodetic polygons, whose receive function computes a bounding box. So the other properties decided:

| | Send formats | Raw datums |
|---|---|---|
| Beside a pgoutput relay, and after a failover | The same bytes | Two formats in one table, in its keys and in one batch |
| A replica of the previous release | Applies them | Rejects them |
| Seeds, copies, `verify` | Unchanged | Must read raw bytes too, or disagree with the log |
| Arrays, rows, ranges, enums | The existing code | Each embedded OID must be replaced for each store |
| Bad or newer data | The receive function validates it | It is stored, and can crash a reader |
| Exactness | Loses a `NaN` point, a solid's flag and a cached box | Exact |
| Code | About 650 lines of conversions | A list of types, but changes in apply, seeds and `verify` |

**Chosen:** send formats. A value that they cannot hold marks its row, and replicas refuse that table. The decoder sees the stored form, so unlike pgoutput it needs no query and no copy for an empty point.
Raw datums would not have removed the check for `NaN` points, because seeds lose them too.

The scenario `production-schema` ran once at a small scale, on shared CPUs with a load average of 72: 3,000 bookings a second, a rebill of 300,000 rows and one replica.
It stayed on the decoder, with a p99 lag of 105 ms and a maximum of 185 ms, beside 106 and 209 ms on a standby. All checksums were equal.

## Stored bytes for six types

`seg`, `issn`, `upc`, `box2d`, `box3d` and `spheroid` have no send function, and their text is rounded. They have a fixed length and no embedded OID, so option 1 is simple for them, and every path uses it (`internal/storedvalue`).

- **Exact text was the first plan.** It fails: `box3d` has an SRID that no text gives, the input function of `box2d` reorders an inverted box, and no function reads a `spheroid`'s axes.
- A value is text that begins with `\x`. The store rejects any other, so a pgoutput relay of any release can never deliver a rounded value. It also checks the length and the byte order.
- A scan of the primary creates its reading function in `pg_temp`, in a transaction that is rolled back. An installed function would need a grant to each table's owner, as whom a scan runs.
- Parsing a `box2d` takes 10.9–11.1 µs in PL/pgSQL, against 2.0–2.1 for its text. These types are rare, so that was not tuned.
- The description of such a table has a reason that only this release ignores. A replica of the previous one would otherwise copy rounded text.
- During a rolling upgrade, a relay of the previous release on the WAL decoder met these values once an upgraded relay had published their tables, started a new log and changed to pgoutput.
  So they stay unpublished while such a relay has a physical slot. Each release records a claim of its slot, and this one gives that row the nil UUID. A relay has the tables examined again after its claim.
  A test of running relays, by `application_name`, would miss one that is reconnecting. A publication that only this release reads would let a replica behind an older relay miss rows.
  With bbbd2b3's program and two relays, the second changed to pgoutput before this rule. With it both stayed on the decoder, and the tables were copied after the second upgrade.

**Containers of a type without a send function** were refused at first, because pgoutput fails on them. Their arrays are now [delivered by the decoder alone](wal-only-tables.md).

## Where the two sources differ

- **`isn`:** its hyphens come from tables of ranges that change with each release, so the decoder writes 13 digits. A batch merges keys by their bytes, so it now ends at a change of log. `verify` normalizes both forms.
- **`jsonpath`:** PostgreSQL prints `($.a * $.b).abs() + 1` without its parentheses, which is another path. The decoder keeps them. A copy parses each path's text on its source, and refuses the table on a difference.
  pgoutput gives only the text: see [values that are sent alike](../../bugs/sources/values-sent-alike.md). `verify` can report a false difference for such a row that is written during its run.

## Wrong guesses

- `upc` was taken for exact. A test with a corrected check digit found that its text drops the `!`: a seed lost the flag, and a later update of that key missed its row. Migration 250 copies such tables again.
- A container of a text-only type counted as convertible. A default of one, in any table, would have failed the decoder's query of the catalogs.

**Tests.** `TestPostGISValuesEqualPgoutput`, `TestPostGISRastersEqualPgoutput` and `TestPgvectorValuesEqualPgoutput` compare bytes with pgoutput's. `TestRandomJSONPathsAreReadBackExactly` parses 3,000 random paths back.
The tests named `...TypesStayOnTheWALDecoder` add each type beside a reader and a writer. A rolling upgrade from bbbd2b3, a store of PostgreSQL 18 beside a primary of 15, and a store without PostGIS were each run once by a script.
Not tested on real data: version 1 of PostGIS's format, and a store with a newer PostGIS.

## Resulting rules and constants

Any other type, such as `aclitem` or that of another extension, costs only its table. Replicas refuse it from the DDL or the seed on, and `preflight` and `status` name the column.
To replicate it, run the relays with `--source pgoutput`. A materialized view with such a type is copied at each refresh.

The decoder writes each value in the format of its type's send function, or as text if there is none. The store parses that with the type's own function, as it does for a seed.
The text of `seg`, `issn`, `upc`, `box2d`, `box3d` and `spheroid` is rounded, so those travel as their stored bytes. pgoutput cannot deliver them, and copying them from the primary needs a superuser.

| Case | Behavior |
|---|---|
| Keys, keyless tables, seeds from a peer, table copies, `verify` | They use the same formats as the log, on both sources. |
| A store with a newer PostgreSQL or extension | It has to accept the older send format, and the older stored bytes of those six types, as `pg_upgrade` requires too. |
| A relay of the previous release has a slot for the WAL decoder | Tables with one of those six types stay refused until it is upgraded. |
| A store without the extension | It refuses the tables with its types, and ignores their rows. |
| A failover to a relay with the other source | A table that the new source cannot deliver stays readable until its next write or DDL. The tables that only the new source delivers are copied. |
| A value that the format cannot hold: a point with `NaN` coordinates, a solid, a shape of a later PostGIS | Each write of one has its table copied. The relay logs the column. |
| An extension's type that was renamed | The decoder knows these types by name, so it treats one as any other type that it lacks. |
| An `ltxtquery` or `query_int` such as `a & (b & c)` | The store has `(a & b) & c`, with the same text and matches. |
| A geometry's cached bounding box | The store computes its own, so `postgis_hasbbox` and `ST_MemSize` can differ after `postgis_addbbox` or `postgis_dropbbox`. |
