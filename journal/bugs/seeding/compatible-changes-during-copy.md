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

**Left open by that fix.** Other changes restarted the copy. So could a compatible one before the first range, during the final catch-up, in a table of one range, or once for a copy from a peer, which ends its older readers.

## Keeping the rows across the other changes

The open cases shared a cause: only a *running* attempt could keep its rows, and that needs every logged row in the present layout. But a copy that resumes on a new snapshot applies no logged row.
It deletes the keys that the log has, and reads them again. So any change that a ready table follows without a copy can be applied to a partial one, if the key stays where it is in a tuple.

| Option | Verdict |
|---|---|
| Hold a lock on the primary after a few restarts | Rejected unbuilt: a copy must block no migration. |
| Put the table's DDL into the deferred queue until the copy ends | Rejected unbuilt: that queue is serial, and would hold other tables for the whole copy. |
| Convert logged rows across a dropped column | Rejected above. |
| End the attempt, keep its rows and record, and repair | Chosen (`schema/retainedcopy.go`). The record also outlasts the final catch-up, unless the table has a stored generated column. |

A table of 3M rows, with about 400 updates and one of `ADD`, `DROP` and `ALTER TYPE` a second, was ready after 6.7 and 5.6 s (two runs, three shared CPUs). The last attempt of the first run took 0.3 s. Before, it was not ready after 45 s (one run).

What failed:

- An index build cannot be resumed, so DDL ended each attempt in it. From the third attempt on, the indexes are left to the background.
- Apply ends the catch-up's session *before* it commits the DDL, so the first version saw an unexplained failure and discarded the rows. Now only an error that can mean a wrong row does.
- Random DDL found a sum of a dropped column, for which a repair sent `COPY` without columns, forever. A stale sum is otherwise harmless: it causes a comparison of text.
- A copy from a peer still lost its rows at the first DDL. The ended attempt counted as a failure, each second attempt preferred the primary, and blocks mean nothing on another source.
  Random DDL showed 10 such restarts in 8 copies. Ignoring every such failure would let a peer with other definitions prevent the copy, so two are ignored for each change that the store has seen (`tablesync/sourcechoice.go`).

**Tests.** `TestCopyKeepsItsRowsAcrossDDL`, `TestCopyFromAPeerKeepsItsRowsAcrossDDL`.
