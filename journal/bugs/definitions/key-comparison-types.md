# Some key types and collations made each update force a seed

Found by an independent tester (a model), in four forms.

| Table | Error |
|---|---|
| A key of a domain over an enum | `operator does not exist` |
| A key whose collation differs from its domain's | `could not determine which collation` |
| Keyless, with `COLLATE "C"` over a nondeterministic domain | `DELETE affected 0 rows` |
| Keyless, after `ADD COLUMN tsquery DEFAULT` | The same |

**Cause.** Row statements assumed that a parameter of the column's type compares like the column. It has the type's collation, a domain
does not match `anyenum`, and a value that was parsed from text can have another image than one that was received.

**Fix.** Both operands are cast to the input type of the index's operator class, and the parameter always has an explicit collation.
Keyless rows are compared by their binary format unless the type is known to have one image, and `tsquery` by its text.

**Tests.** `TestRowsAreFoundWhateverTheirTypes`, `TestKeyLookupUsesTheKeyIndex` and `TestKeylessDeleteTakesLinearTime`.

**Cost.** Not measured.
