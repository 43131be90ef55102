# More catalog changes applied to an older snapshot

**Found by** an independent tester (a model). Under `SET ROLE`, a transaction read a value that had been redacted in the commit that granted the table to that role.
Other results mixed old rows with an altered row type, a revoked schema in the search path, a dropped overload in dynamic SQL, a grant on a built-in function, or a grant
on a table that a policy reads. A developer (a model) had recorded the same for a new extension's members.

**Cause.** None of these was an [addition](additions-on-old-snapshots.md). A login role that had the privilege itself was exempt, whatever role it had set.

**Fix.** Each is one now. A grant also affects the members of a gaining role once they may have used `SET ROLE`. An altered table counts where its name stands as a type,
and through the functions that take or return its rows. An extension counts by its views and by its functions on other types than its own.

**Rejected.** Counting every use of an altered table's name, or of an enum's after `ADD VALUE`: many a column has such a name.

**Test.** `TestChangesEndOnlyTheReadersThatCanUseThem`.

**Cost.** A column change costs apply two more queries. An extension that overloads an array operator or casts between other types, such as intarray, ends all open readers.

**What remains.** An older snapshot can cast a text to a new enum label, and use an altered row type by a computed name.
