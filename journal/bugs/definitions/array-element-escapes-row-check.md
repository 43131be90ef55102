# A word at the start of an array element escaped the check of generated values

**Found by** an independent tester (a model), with a store of PostgreSQL 18 on a primary of 15, and a generated column that stems an array's element.

**Symptom.** For an element of 51 bytes that began with "Added", the replica had another `tsvector` than the primary, and a search missed the row.

**Cause.** The [patterns of affected words](generated-values-and-libraries.md) are matched against the binary format. There an element follows its length, whose last byte can be a letter or a digit, so the word boundary was missing.

**Fix.** A word or zone can also begin up to three bytes after a zero byte, which text never contains.

**Cost.** None for scalar text. An array has a few more rows confirmed by the primary.

**Test.** `TestInputPatternsMatchAnElementOfAnyLength`.
