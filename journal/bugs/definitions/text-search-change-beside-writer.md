# A text search change beside a writer gave a wrong generated value

Found by an independent tester (a model). A transaction inserted the first row of a table with a generated `tsvector`. Another altered the configuration and committed
first. Replicas computed the row's value with the new mapping.

**Cause.** The change waits for no writer, and the store copied only the tables that had rows.

**Fix.** It also copies empty tables, unless the same transaction has created them, and a table that an overlapping transaction creates. The copy waits for open writers and compares the values.
Users of an object are now found in the parsed expression, which includes a thesaurus's subdictionary. A seed from an ordinary snapshot now awaits the open writers
of such tables, unless their object is one that `pg_depend` omits (`TestDatabaseSnapshotWaitsForOutdatedGeneratedValues`).

**Test.** `TestTypeChangesCopyOnlyAffectedTables`, the cases `text_search_*`. `TestAlteredBuiltinTextSearch` relied on an empty table staying ready, and now copies it before the same comparisons.

**Cost.** An empty table is unreadable during its copy, and a seed can wait longer.
