# A rename during a seed left tables refused

**Found by** an independent tester (a model). A collation or a text search object was renamed between a seed's snapshot and its reading of the catalogs. The tables and views that use it stayed refused.

**Cause.** Deparsing reads the catalog cache and not the snapshot, so their definitions had the new name, while the object was created with the old one.
`find_renamed_object` repeats such a seed, but knew only relations, columns, functions, schemas and some types.

**Fix.** It also compares collations, text search configurations, dictionaries, parsers and templates, operators, operator classes, base types and multirange types.

**Test.** Eight cases of `TestSeedDetectsRenameOfEachDeparsedClass` fail without the fix. It also shows that a new owner, a new option or a drop repeats no seed.

**Cost.** A seed scans seven more catalogs once. That was not timed.
