# Indexes kept their entries after the definitions that they compute had changed

Found by two independent testers (models). After `ALTER TEXT SEARCH`, `DROP ATTRIBUTE` or the drop of a function that had shadowed another, and a `REINDEX`, searches on replicas missed rows.

**Cause.** The store rebuilt an index only when one of its functions was replaced. It does not follow `REINDEX`, which is routine and fires no event before PostgreSQL 17.

**Fix.** The change itself discards the indexes, replica-only ones included, and ends running builds. A table whose key is affected is copied. A shadow table's index is not installed.

- Text search: indexes whose parsed expressions or function bodies use the object, or compute a configuration's name.
- Row types: indexes on whole values. A B-tree on a column survives a new attribute.
- Names: the store parses the indexed functions before and after each change, and compares the trees. That also covers operators, casts, schemas and labels.

Discarding every text search index at any such change, as proposed, would rebuild them all whenever a migration sets up a new configuration.
The first start after the upgrade discards each index that an earlier change can have outdated.

**Tests.** `TestChangedDefinitionsRebuildOnlyTheirIndexes`, `TestUpgradeRebuildsOutdatedIndexes`, and `text_search_during_load` of `TestRowsDoNotPassTypeChanges`.

**Cost.** Queries run without a large index until it is built again, also once after the upgrade. DDL on functions or types parses each indexed function several more times, which was not measured.
