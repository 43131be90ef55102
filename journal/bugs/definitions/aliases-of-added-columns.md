# A seed refused a view on a function whose row type had grown

Found by the differential test. After `RENAME amount TO net` and `ADD amount`, a seed refused a view on a function that returns the table's rows: "amount" was ambiguous.
With `WITH ORDINALITY`, an added column takes the ordinality's alias.

**Cause.** PostgreSQL deparses an alias only for the columns that the type had when the view was created.

**Fix.** If a view, policy or parsed function with such a list fails, the store adds aliases until PostgreSQL rejects their number, and tries again. The result must still have the primary's bindings.

**Rejected.** Looking up the function's type fails for polymorphic ones such as `jsonb_populate_record`.

**Still open.** `ROWS FROM` and a whole row with ordinality get no aliases: the text does not say where the added columns belong, or the row would include them.

**Test.** `TestSeedParsesQueriesOnWidenedRowTypes`.

**Cost.** One savepoint for a definition with such a list, and after a failure one trial for each list and added column.
