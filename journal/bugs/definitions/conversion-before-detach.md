# DETACH PARTITION or VACUUM FULL hid a conversion

**Found by** a developer (a model), as what [an earlier fix](../capture/conversion-before-untriggered-command.md) left open. On pgoutput, replicas kept the old rows after a conversion under `event_triggers = off`.

| Second command | Cause | Fix |
|---|---|---|
| `DETACH PARTITION` | It writes the partition's columns, and PostgreSQL reports only the parent. So the audit excused every column with another number of parents. | The event trigger finds the partition in `pg_locks`, and sends an audit of its columns with their earlier versions. `CONCURRENTLY` does so in both transactions. The excuse is gone. |
| `VACUUM FULL`, if the column has a missing value and no default, and the table no TOAST table | It replaces all rows whose command IDs tell a conversion from an earlier `VACUUM FULL`. The audit assumed the latter. | It assumes a conversion if the database has a pgoutput slot. |

The new test showed another bug. If one audit found a detach and the drop of the parent, the store's `DROP ... CASCADE` took the former partition too. The store now detaches it first.

| Option | Verdict |
|---|---|
| Remove the excuse, and describe nothing | By reading, a detach would copy each partition without a TOAST table that was ever truncated. |
| Look for a row with the converter's `xmin` | Not built. It needs the table's lock, and planning the query can run its owner's code. |

**Tests.** `TestAuditFindsAConversionBeforeADetach` and `TestAuditFindsAConversionOfAMissingValue` failed without the fix. In the latter, two `VACUUM FULL` commands without an audit between them are now an expected failure, because of the cost below.

**Mistake.** The new payload kept replicas from joining consecutive detaches, which `TestConsecutiveAttachmentsAndIndexRenamesAreReconciledTogether` showed. `detachrun.go` joins them again.

**Cost.** A detach reads `pg_locks` and sends one more payload. A table without a TOAST table is copied needlessly in two cases. It was rewritten and is then detached without event triggers.
Or, with a pgoutput slot, it has such a column, and two transactions rewrite it between two audits; without an index, a second command that writes its `pg_class` row suffices.
The fix also [copied such a table after a detach or a `GRANT`](../store/detach-after-vacuum-full.md).

**Still open.** If release 76adb19 last described the column, its stored file can precede any number of audited rewrites. There these excuses remain, as does [that for `REASSIGN OWNED`](../store/reassign-owned-after-rewrite.md),
or the upgrade would lead to copies of unchanged tables. A detach with event triggers hides nothing there either.

[A later change](../capture/conversion-evidence.md) takes up what this left open.
