# A geography column with another SRID than 4326 was refused

Found by an independent tester (a model).

**Symptom.** After each seed, the table raised `Cannot find SRID (4269) in spatial_ref_sys`.

**Cause.** PostGIS validates the modifier and each value against that table, which was empty when the store created the column.

**Fix.** If the store rejects an extension's type modifier but prints it like the primary, it writes the modifier into the catalog. A seed copies extensions' tables before all others.

**Test.** `TestTypeModifierThatTheStoreCannotValidate`, `TestSeedCopiesExtensionTablesFirstAndKeepsParentIndexes`.

**Cost.** The other tables of a seed wait for the extensions' tables. A table that is already refused needs a seed.
