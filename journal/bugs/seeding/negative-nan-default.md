# A negative NaN as an added default caused a copy and then a seed

Found by an independent tester (a model). After `ADD ratio float8 DEFAULT '-NaN'` on a table without a key, an UPDATE found no row, and the table was copied.
The same on a second table caused a seed.

The value of existing rows travels as text, which has no sign for NaN. Rows without a key are compared by their binary images.

The primary now looks at the binary format of a value whose text has `NaN`, if only built-in functions produce that. It describes a negative scalar as `-NaN`,
which needs no copy, and an array, composite or geometric value that has one as inexact, which copies the table without counting as a divergence.

Rows that differ in two tables still cause a seed, because that is evidence against the other tables.

Test: `TestNegativeNaNAsAnAddedDefault`. Not covered: a NaN with a payload, or inside a range or an extension's type. A table of an earlier release is repaired by `slipstream resync`.
