# Dropping an expression and its source column forced a seed

Found by an independent tester (a model). `ALTER TABLE invoice ALTER gross DROP EXPRESSION, DROP net` made every replica seed.

**Cause.** The store drops columns before it alters the others, with `CASCADE`. That also dropped `gross`, which was still generated there.

**Fix.** The command's dropped expressions now precede the drop of a column.

**Test.** `TestColumnOutlivesTheSourceOfItsDroppedExpression`.

**Cost.** None known.
