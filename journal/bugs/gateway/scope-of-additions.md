# Additions ended unrelated readers

**Found by** two independent testers (models), as regressions of [additions-on-old-snapshots](../access/additions-on-old-snapshots.md). Open transactions got `40001` after:

- any `GRANT` to their role, if they used dynamic SQL, or to the owner of a `SECURITY DEFINER` function that they called;
- a new view `"2026_sales"`, or a grant on `"Order"` if they had `ORDER BY`;
- `REVOKE ALL` and `GRANT` of the same privilege in one transaction, an operator with a new symbol, or `DROP SCHEMA` of another tenant.

**Causes.** The trace's tables were ignored. A definer function counted as using every object. A name counted as its first word, or as all words if it had none.
A grant was compared with the previous command, not with the previous commit.

**Fix.** An addition carries the OIDs of its tables, which the gateway compares with the trace's, and the definer functions that extend it to their callers. A statement has *marks*
beside its words (`statement/name_marks.go`), so a name that needs quotes matches only after a quote or a period. Apply remembers the privileges from before the transaction.

**A wrong turn.** A view without a word was still reached by every statement, because its rule depends on the view itself.

**Test.** `TestChangesEndOnlyTheReadersThatCanUseThem`.

**Cost.** The gateway scans a new query's text once more. That was not measured.

**What remains.** Dynamic SQL that sets `client_min_messages` conflicts with any addition for its role.
