# Any change of a table restarted its copy

**Found by** an independent tester (a model). A table stayed unreadable while renames or column changes outpaced its copy.

**Cause.** The scan, the load and the catch-up addressed the table and its columns by the names that they had at the start, and apply emptied the table before each change.

**Fix.** A *compatible* change keeps the copied rows and the generation: a new name, schema, owner or default, `DROP NOT NULL`, or an added column that is NULL or has a constant of a built-in type.
- The scan locks the table under its present name, checks its file and column types, and gives the columns their old names by an alias.
- The load reads the store's names under its lock, and appends the added columns' constants. Apply ends its session after 100 ms, so it repeats a range that cannot have committed.
- The store records the earlier layouts (migration 151), and the catch-up extends the logged rows that have one.

**Rejected.** Following `DROP COLUMN`. A layout hashes only names and types, so after a drop and an addition of one name, a logged row does not tell which of the two columns it has.

**Tests.** `TestCopyContinuesAcrossCompatibleChanges`, `TestOnlyIncompatibleChangesOutdateACopy`.

**Cost.** Three more catalog queries for each range of 16 MiB. Autovacuum, and not the copy, analyzes a table that was renamed meanwhile.

**Open.** Other changes restart the copy. So can a compatible one before the first range, during the final catch-up, in a table of one range, or once for a copy from a peer, which ends its older readers.
