# A range of arrays made every seed fail

Found by a test of the fix for [arrays with an empty dimension](values-changed-by-receive.md), which had introduced it. No release has it.

**Symptom.** A table had a range type over `int[]` and a column without a binary format. The seed failed on every attempt with `function array_ndims(integer) does not exist`, so the replica served no table.

**Cause.** A copy as text searches the primary for an empty dimension, at any depth of a column's type. It reached the bounds of a range as `unnest(ARRAY[lower(r), upper(r)])`,
which flattens bounds that are arrays, and fails if their dimensions differ.

**Fix.** Each bound has its own expression. The searches for PostGIS values and for `jsonpath` share that query.

**Test.** `TestRangeOfArraysIsCopiedAsText`.
