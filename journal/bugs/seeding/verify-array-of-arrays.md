# verify reported an equal view with an array of arrays

Found by an independent tester (a model). `verify` reported a difference, and advised a seed, for a view with `s = ANY (ARRAY[a, a])` on columns of the type `varchar[]`.

**Cause.** Parsing moves the cast of an `ARRAY` constructor to its elements, and [verify does the same](../definitions/verify-casts-and-grouping.md).
It always cast them to the element type, but an element that is an array gets the array type.

**Fix.** The comparison ignores the brackets in the cast of a constructor's element. The text does not show which elements are arrays.

**Test.** `TestNormalizedTextSurvivesParsing`: the column `stacked`.

**Cost.** `ARRAY[a::text]` and `ARRAY[a::text[]]` count as equal text.
