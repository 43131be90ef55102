# Packed 64-bit IDs made a keyless table's updates quadratic

**Found by** an independent tester (a model). 25,000 updates of a keyless table with the values `(n << 32) + n` stalled all tables for 7.7 s, and the table was still unreadable after 33 s.

**Cause.** PostgreSQL hashes the XOR of a `bigint`'s halves. All rows had one hash in the row index, and in the digest of a shared scan.

**Fix.** Both hash `int8send` of the value. An index of an earlier release is recognized by its expression and kept, so an upgrade builds none. A table that is too slow with it
already loses that index in its catch-up, and then gets the new one.

A shadow table's index has to equal its table's. So it follows an earlier index too, and that of a load is now built from the new column types, not from the template's text.
Otherwise `ALTER COLUMN TYPE bigint` would have made a large keyless table catch up.

**Tests.** `TestKeylessDeleteTakesLinearTime` read 80,000 rows and index entries for 200 rows without the fix. `TestRowIndexOfAnEarlierReleaseIsKeptAndUsed`,
`TestShadowTables/*/earlier_row_index` and `TestLoads/*/keyless_to_bigint` cover the rest.

**Cost.** One more function call for each `bigint` of a written keyless row, not measured. The first rewrite of a large table with an earlier index can make it catch up.
