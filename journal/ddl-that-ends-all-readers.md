# Some DDL ends every running transaction

Found by a model that compared the documents: `docs/guarantees.md` lets DDL fail only the readers of its relation, and `docs/schema-changes.md` listed DDL that ends all transactions.

**Cause.** The store resolves names in its newest catalog, whatever a reader's snapshot. Where no guard or name identifies the affected readers, `excludeReaders` ends all of them.

**Fix, in part.** The owner of a schema, type, collation, operator or text search object matters to a read only through `USAGE` on a schema, so such a change is now treated as a `GRANT`.
Renaming or moving a type other than a composite or range ends only the readers that have its old or new name, or that of a dependent object.

**Why the same rule is wrong for the rest.** Each has a reader that it affects although no name in the reader's text shows that:
- A schema's rename changes what `TABLE item` means through `search_path`.
- A dropped cast or operator, also an extension's, changes how `a = b` resolves. An altered text search configuration changes `to_tsvector($1)` through a setting.
- A label's rename or a composite's change alters the output of values that a reader has reached through computed SQL. It holds no lock on the type, and its text names none of the type's users.

This shows that narrowing by names would give wrong answers, and not that no fix exists. One needs to know the catalog entries that each running statement has used; that was not attempted. A retryable `40001` is the milder failure.

**Test.** `TestRenamesAndOwnerChangesEndOnlyAffectedReaders`, whose last step is the expected failure. The fix has no known cost.
