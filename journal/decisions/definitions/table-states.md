# Table states as a typed state machine

## Problem

`slipstream.table_state` had a state and an English reason, and behavior depended on the reason's words in nine places: the next state, which
truncation or shadow table ends a copy, the key of a backlog, the choice of a copy's source, the guard of a partition's ancestors, the advice of
`preflight`, and whether a refused table can stay published. Four statements wrote the state, each with its own conditions. Resumable copies and
deferred DDL would have added more of both.

## Options

| Option | Result |
|---|---|
| Named constants for the texts | They existed already. A stored text still cannot be reworded, and a prefix with an error message after it is still parsed. |
| A cause code, with the text computed at each read | The guard is a PL/pgSQL function, and a replica of the previous release reads `reason` from a peer. Both would need the texts again. |
| **A cause code and a catch-up position, with the derived text stored beside them** | Chosen. `tablestate.Next` is the only function that decides a status, and each cause has one row of traits. |

The primary's refusals have codes too, but descriptions do not carry them. The store treats them all alike, so a description of the previous release needs no translation.
`check_eligibility` kept its columns: changing them needs `DROP FUNCTION`, which would fail the capture of a concurrent command.

## Tests

One test applies all 16,403 events to every reachable state and checks the invariants, and that another text gives the same result. A second runs
500 random histories against a model that tracks the rows and knows no cause. Together they take 0.6 s.

## What writing the invariants found

`resync` replaced the reason of a partition that the store routes differently. Its ancestors were then readable during the copy, and a pruned query
could miss rows. The cause now lasts until the table is ready (invariant 7).

The model leaves out one history, as the old code did: a request replaces `unreliable_log` while the writing transaction is open, and that transaction then
rewrites and loads the table. The installation of a shadow table has its own check of changed types for that.

## What still reads words

An object's failure is a text. `object_column.go` and `refusal_retry.go` look for two of the store's own prefixes in it, and `extension_retry.go` for a table's name in an extension's error message.

## replica/tablesync

The copier embedded the node. It now takes an interface of ten methods. `resync` used to wake it directly, and now relies on its poll every 100 ms.

## Resulting rules and constants

| Table | Remedy |
|---|---|
| `REPLICA IDENTITY NOTHING`, or `USING INDEX` of a dropped or unusable index | Set `REPLICA IDENTITY DEFAULT`. |
| While a relay uses pgoutput, a virtual generated column without a usable key, or an array such as `raster[]` | Use the wal source on every relay, or a key of ordinary columns. |
| No usable key, if Slipstream may not or cannot set `REPLICA IDENTITY FULL` | Add a key, or set that identity. |
| A column that a user-defined default operator class sorts in place of a built-in one | Drop the class, or put it in an extension. Then alter the table, to have it checked again. |
| Its owner is a role of which Slipstream's role is not a member, or that role lacks `USAGE` on its schema (managed services) | Grant that role or privilege. |
| Unlogged table, foreign table | Use a logged table. |
| A table that an extension manages, or with another access method than the heap | Read it from the primary. |
| A column that holds `reg*` values, `aclitem[]`, a composite or range of a type without a binary format (such as `isbn`, `box2d` or `raster`), `xml` inside another type than `xml[]`, or a base type outside an extension | Store it as text, or a box as `geometry`. |
| A column whose extension or collation the replica's host lacks | Install it, then seed the replica again. |
| A generated column or partition key that calls a user-defined function | Use built-in or extension functions. Partitions stay readable by their own names. |
| A stored generated column that converts a value such as a `float8`, `bytea` or `timestamptz` to text, XML, JSON or `hstore`, or calls `quote_ident`. Its value depends on the writer's settings. | Cast through `numeric`, or use `encode`. |
| A stored generated column that parses a date, `timetz`, interval, money, enum or domain value with `JSON_VALUE` or `populate_record`, hashes an enum, or names a time zone by an abbreviation, such as `IST`. An index with such an expression is left out, for an abbreviation only if the primary's settings redefine it. | Return text, or use the zone's full name. |
| Stored generated values that their expression no longer gives, as after `ALTER TEXT SEARCH` or a new type that rounds less. A store computes them itself, and each copy compares them with the primary's. | `UPDATE t SET body = body`, then `slipstream resync t`. |
| A materialized view, or a table with an `xml` or stored generated column, whose owner may not evaluate one of its indexes | Grant the owner the privilege that the error names, then `slipstream resync`. |
| A value that PostgreSQL holds but cannot take as input, such as invalid UTF-8 | Change the value, then `slipstream resync`. |
| Hash partitioning by an enum or a type that contains one; a partition whose rows another collation version or a time zone abbreviation assigns elsewhere, and its parents | Partition by another column, or install the primary's library. |
| A key value that fits its index only with a session's own compression | Remove the value or set the column's `COMPRESSION`. Then alter the table, to have it copied. |
| On pgoutput, a row with an `xml` value is written. PostgreSQL sends that value without its declaration. | Use the wal source and alter the table, to have it copied. Or store the value as text. |
| On the wal source, a column of a type that it cannot decode, such as `aclitem` | Run the relays with `--source pgoutput`, or store the value as text. |
| On pgoutput, a column of `seg`, `issn`, `upc`, `box2d`, `box3d` or `spheroid`, whose text omits digits or a flag | Use the wal source. Or store a box as `geometry`, and an `issn` or `upc` as `ean13`. |
| A value that PostgreSQL sends like another, if it is in a keyless table, a key, a composite or a range, or if Slipstream's role is no superuser: a PostGIS solid, a point whose X and Y are `NaN`, or, in a copy or on pgoutput, a `jsonpath` such as `($.a * $.b).abs() + 1` | Add a key. Or store the solid's surface (`shape::bytea::geometry`), `POINT EMPTY` or text. Then `slipstream resync`. |
| A value that lacks the scale, precision, length or fields that a domain or an attribute of a composite type declares, as after a write to `pg_type` or `pg_attribute`. A value that violates its column's own modifier, as `moddatetime` stores in a `timestamp(3)`, is replicated exactly. | Remove the modifier, or rewrite the column with `ALTER COLUMN TYPE ... USING`, through text. |
| Excluded by the replica's patterns | Change the patterns. |
