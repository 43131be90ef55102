# A keyless table was scanned once for each deleted row

Found by an independent tester (a model). Under `REPLICA IDENTITY FULL`, deleting or updating some thousand rows that differ only in a
`json`, `citext`, array or similar column stalled every table for minutes.

**Cause.** The row index hashed a fixed list of types. Each row was compared with all rows that share the other columns.

**Fix.**
- The index hashes any other type by its binary format (migration 061), and enums by their OIDs.
- Some columns stay outside: composites, `xml`, `tsquery`, types without a binary format, those beyond 64, and those that
  are newer than the index of a table above 32 MiB. A statement on such a table reads its candidates once for all rows.
  So a store of an earlier release needs no new index for a large table that has one.

**Rejected.** Hashing composites. `ALTER TYPE` changes their binary format without writing a row, so each would need an index build.

**Tests.** `TestKeylessDeleteTakesLinearTime` counts the rows that are read. `TestRowsAreFoundWhateverTheirTypes` alters the types.

**Cost.** Each written row hashes more columns, which was not measured. A statement still reads all rows that agree in the indexed columns.
