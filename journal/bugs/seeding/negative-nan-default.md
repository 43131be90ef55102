# A negative NaN as an added default caused a copy and then a seed

Found by an independent tester (a model). After `ADD ratio float8 DEFAULT '-NaN'` on a table without a key, an UPDATE found no row, and the table was copied.
The same on a second table caused a seed.

The value of existing rows travels as text, which has no sign for NaN. Rows without a key are compared by their binary images.

The primary now looks at the binary format of a value whose text has `NaN`, if only built-in functions produce that. It describes a negative scalar as `-NaN`,
which needs no copy, and an array, composite or geometric value that has one as inexact, which copies the table without counting as a divergence.

Rows that differ in two tables still cause a seed, because that is evidence against the other tables.

Test: `TestNegativeNaNAsAnAddedDefault`. Not covered: a NaN with a payload, or inside a range or an extension's type. A table of an earlier release is repaired by `slipstream resync`.

## Any NaN, and constants in containers

That fix searched for two bit patterns, so it missed a payload and a range. A definition's constants lost the sign too, and a `seg` inside an array lost digits.

**Added defaults.** Only a scalar with the bytes of `NaN` or `-NaN` travels as text. Any other value whose text has `NaN`, and whose type can hold a float, copies the table.
A text round trip on the primary would be exact for more values, but it runs a domain's constraints as Slipstream's role.

**Constants.** The primary and the store hash the bytes of each constant that can hold a NaN or a rounded type, and a difference refuses the definition.
Comparing every constant with a float refused ordinary views, because a nested row embeds OIDs. Searching the bytes for NaN alone did so too: every row's header has four bytes `ff`.
So those bytes count only if the definition's text has `NaN`.

**Copies.** A table with a column that has no binary format was copied as text, which lost the sign in its float columns. Those columns now travel in binary, one at a time.

**Tests.** `TestNaNWithSignOrPayloadAsAnAddedDefault` (the former `TestNegativeNaNAsAnAddedDefault`), `TestConstantWithOtherBytesThanItsTextGivesIsRefused`.
