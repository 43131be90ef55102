# Excluding indexes, and finding the unused ones

## Problem

Wide rows spend most of their apply time in indexes, of which a replica's readers often need few. The gain of excluding them was not measured here.

## What the store records

| Option | Verdict |
|---|---|
| Mark the description as failed | Rejected unbuilt: it would show as a problem, and any DDL retries it. |
| Store the patterns | Rejected unbuilt: a clone and an image would bring another replica's, or older ones. |
| Nothing: an excluded index is one that is never built | Chosen. Seeds, clones, catalogs and a change of the key already handle a missing index. |

A description does not name an index's parent, and changing the primary's functions for that would need every index described again. So a partition's index belongs to the ancestor's index with the same text.

A primary key stays because views can group by it. An index that a foreign key refers to stays because JDBC would omit that key, and the planner could not use it. A schema dump already fails with the reason while an index is missing.

The file is read in each period of maintenance. An editor can leave it empty or half written, which is valid TOML, so a file counts once it is 0.5 s old.
The first version required two equal reads. But an empty file that invalid content followed became the last valid one, and then took effect.

## Telling readers' scans from apply's

PostgreSQL counts scans by index, not by role.

| Option | Verdict |
|---|---|
| Turn `track_counts` off for apply | Rejected unbuilt: vacuum and the fillfactor need its counts. |
| Read each session's pending counts after each transaction | Rejected unbuilt: a query on the path of every batch or every read. |
| Use the shape of apply's lookups | Chosen. They demand the order of the whole key, so only an index that begins with the key can serve them. It is reported as `uncertain`. |

Scans by the planner, which looks up a column's extreme values, and by rare statements of schema changes count as use. Both errors keep an index.

**Test.** `TestIndexSettingsChangeWithoutARestart`.

## Resulting rules and constants

A pattern is `table` or `schema.table`, with `*` as a wildcard. It matches literally, and as SQL would read its case and quotes. A partition matches if it or an ancestor does. After a restart with other

Each index costs apply time. `slipstream indexes` lists those that no reader has scanned, and `--exclude-index` omits them from a replica. Its patterns are like those of tables.
A partition's index also matches if an ancestor's index with the same definition does. In the `--config` file, `exclude-index` and `replica-index` take effect about a second after a change, unless a flag or variable sets them.

| Case | Treatment |
|---|---|
| The primary key, the replica identity, an extension's index, or one that a foreign key refers to | Kept, and built if an excluded index becomes one |
| An index is renamed | Its new name decides. |
| Catalogs and dumps | Catalogs lack an excluded index, except that of a partitioned table itself. A schema dump that includes its table fails. |
| A seed or a clone from a peer with other indexes | The replica builds and drops the difference. |
| Scan counts | They start again when the store crashes or an index is rebuilt. An index that begins with the table's key is `uncertain` once it has scans, because apply can use it too. |

A replica-only index is built after each seed, when its table appears, and on each partition. It is dropped when it leaves the configuration, and renamed if the primary starts to use its name.
Each flag takes one statement. It cannot be `UNIQUE`, call a user-defined function or have the name of an excluded index; `status` says why one is missing. An unqualified table name means schema `public`.
