# The first value of a type that the WAL decoder lacks caused a seed

**Found by** an independent tester (a model), with `jsonpath` under `--source auto`. It was the same for `aclitem` and the types of PostGIS and pgvector.

**Cause.** The relay changed to pgoutput. A new logical slot cannot start before its creation, so the log had a gap.

**Fix.** The decoder [converts those types](../../decisions/sources/extension-types.md), except `aclitem`, whose text needs the names of roles. Any value that it cannot convert costs only its table, and a relay keeps its source.

| Where to refuse such a table | Verdict |
|---|---|
| On the primary, by not publishing it | The primary does not know which sources its relays use, and pgoutput can deliver the table. |
| By a schema change that the decoder adds for each such transaction | A schema change ends a batch, so one busy table would slow every other. |
| By a mark on the row | Chosen as the guarantee. It is in the log, so it holds through following relays, replays and catch-ups. It costs nothing once the table is refused. |
| By the replica, from its store's catalogs and its relay's source | Chosen to make the refusal early. With the mark alone, a table is readable until its first write, which then restarts apply. |

The marked row keeps its other values, so that it reaches the worker of its key before a later change does. A malformed value is marked too: another extension can have a type with a known name.

WAL that cannot be decoded at all used to cause the change of source under `auto`, and to stop the relay under `wal`. Now both read it three times, and then start a new log.

**Cost.** A type that only pgoutput delivers now needs `--source pgoutput`.

**Tests.** `TestUndecodableTypeRefusesOnlyItsTable`, `TestTypesSurviveFailoversBetweenTheSources`, `TestValueWithoutConversionMarksOnlyItsRow` and `TestRepeatedDecodingErrorIsAGapAndKeepsTheSource`.
