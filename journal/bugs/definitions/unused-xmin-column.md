# A view with an xmin column was refused as a whole

**Found by** an independent tester (a model). A query got `55000` even if it did not use that column.

**Cause.** The gateway looked for the column in the rewritten query tree, which has the whole view. Only the planner removes unused columns.

**Fix.** If a statement can reach such a definition, the store also prints its plans. The gateway then refuses only a plan that evaluates the column.

**Test.** `TestViewWithUnusedTransactionColumn`.

**Cost.** Such a statement is planned at each execution, and its plan, with the values of its parameters, passes from the store to the gateway.
It is still refused if it also reads a catalog's `xmin`, or if the view's name is computed.
