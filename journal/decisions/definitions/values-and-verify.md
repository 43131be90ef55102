# Generated columns, xml, domain constraints, and what verify compares

## Stored generated columns

The store computes them, which differs from the primary after a text search object is altered, or if the writer's session has another `extra_float_digits`.

- Carrying the values is the complete fix, and was not built: pgoutput sends them only from version 18, and both sources must produce one layout.
- Copying the primary's values in a seed is not enough. The primary recomputes a value if its `UPDATE` names a base column, which the log does not tell.
- Chosen: refuse expressions that depend on a setting, compare hashes of the generated values in each copy, and copy a table when its text search objects change.

## Values that do not survive send and receive

46 edge values of built-in and contrib types went through `COPY` on PostgreSQL 15 and were compared as binary images.

| Value | Finding | Treatment |
|---|---|---|
| `xml` | Both output functions drop a default declaration and a leading newline. `xml_recv` decodes by the declared encoding, which `xml_in` ignores. | The WAL decoder and seeds carry the stored text, and the store receives it with `textrecv`. |
| Empty `oidvector` and `int2vector`; `timetz` with an offset of 20 hours | The receive function rejects it. | A copy refuses that table and goes on. |
| `seg` | Its text has 6 digits. | The table is refused. |
| `tsquery`, `query_int`, an array slice | Other bytes, the same text. | None needed. |

pgoutput calls `xml_send`, so the declaration is gone before a relay sees the row. It was first left as a documented limit, because refusing such tables takes away the right answers to all other queries.
Marking the values, so that only the cast fails, would show the mark in `XMLSERIALIZE`, which cannot be intercepted. Refusing by plan cannot tell a stored value from the result of `xpath`, whose cast is the usual way to read xml.
A wrong answer is worse than a refusal, so the table is refused from its first such row on. A schema change in each of those transactions would have stalled apply; the row has a reserved layout instead, and costs nothing once the table is refused.

## Domain constraints

`CHECK (session_user = 'slipstream_store' OR expression)` is not enough, because the planner evaluates an immutable user function with constant arguments in apply's session.
Such an expression is in a volatile function with a `SET` clause. Others stay inline, so that a dump of a replica needs no function of Slipstream. A real `NOT NULL` would stop apply,
because the primary can store a null from an outer join in such a column.

A seed creates a domain over a composite type in a later pass, and its constraint was skipped because it had no domain yet. `verify` found this in a differential episode.
The policies of a table with such a column had been lost in the same way.

## verify

It reads the system catalogs of both servers with one query, and not the descriptions, so that it finds what those miss. Deparsed text changes when it is parsed again (`IN` on `varchar`),
so it is compared without casts, aliases and parentheses, and only within one major version. Deparsing ignores the snapshot, so a difference must appear twice.

## Resulting rules and constants

| Cause | Effect |
|---|---|
| The store rejects a value's binary format, as for an unclosed polygon or an empty `oidvector` | Each write of one makes replicas copy the table as text. If that fails too, the table is not replicated. |
| The expression of a replica-only index fails for a row | The table's replica-only expression, partial and non-B-tree indexes are built again, and the failing one is left out. |
| A statistics expression fails for a row | The table is not analyzed, as on the primary. |

Other tables stay readable. In the first two cases apply restarts, and with it any running copy. A table that is catching up is then copied.
