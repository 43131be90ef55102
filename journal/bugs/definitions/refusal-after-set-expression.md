# A table stayed refused after SET EXPRESSION had removed the cause

Found by an independent tester (a model). A generated column called a user's function. After the documented remedy, replicas still refused its table and named that function.

**Cause.** A store creates a refused column as an ordinary one, and followed `SET EXPRESSION` only for generated ones.

**Fix.** It marks the column as generated in the catalog, with a null expression, and then sets the new one. Adding the column again would change the order of the columns.

**Test.** `TestReplacedExpressionEndsTheRefusalOfItsTable`.

**Cost.** None known.

Another table with a column of that table's row type stayed refused until a [later fix](refusal-outlasts-its-cause.md).
