# A new type of a generated column made replicas compute its old values again

Found by an independent tester (a model). After `numeric(10,2)` became `numeric`, the primary kept 0.82 and replicas had 0.82425.

**Cause.** The primary converts the stored values. From PostgreSQL 17 on, the store took the expression's new OID for `SET EXPRESSION`. On any version it
computed the value again at the row's next update, and when it moved the rows of a small rewritten table out of their shadow table.

**Fix.** The table is copied unless the new type provably computes the same values. The copy compares them, and refuses the table if they differ.
Only skipping `SET EXPRESSION` would not do, because apply assigns every column. Moving rows out of a shadow table compares the generated values too, and no load
makes a table ready that was refused for them.

**Tests.** `TestRowsDoNotPassTypeChanges` (`generated_*`) and `TestTypeChangesCopyOnlyAffectedTables` (`generated_*`).

**Cost.** Widening a generated `varchar(n)` copies its table if the expression gives more than n characters for a row, because the old type has then cut trailing spaces.
The first fix copied it for any value of n characters, which a tester reported as needless (`generated_full_varchar`).
A table above 32 MiB is copied without that search, which would delay apply. A table that has rounded values is refused
until they are computed again on the primary.
