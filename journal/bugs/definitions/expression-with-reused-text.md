# SET EXPRESSION with the earlier text was skipped

Found by an independent tester (a model). A stored column had the expression `state = 'active'`. Another label got that name, and `SET EXPRESSION` repeated the text.
Replicas kept the old label, and computed wrong values.

**Cause.** The fix of [a needless rewrite](same-type-of-generated-column.md) compared the text only with the previous description, which predates the rename.

**Fix.** The statement is skipped only if, in addition, the store deparses its own expression to that text, or the table still has rows. A real `SET EXPRESSION` has emptied it.

**Rejected.** Comparing only with the store's text. A store deparses `code IN ('a', 'b')` on a varchar differently, so such a table would be rewritten again.

**Test.** `TestExpressionIsSetWhenItsTextHasAnotherMeaning`.

**Cost.** One query for each generated column whose type is set.
