# A schema change missed a description that another session was updating

A developer (a model) saw `TestGrantOnBuiltinFunctionsNeedsNoSeed` fail in 2 of 5 runs: a denied function stayed denied after the restart that should repair it.

**Cause.** Apply read and locked descriptions with `ctid = ANY (...) FOR UPDATE`. A concurrent update gives the row another `ctid`, so the query returned nothing,
and apply took the object for a new one. In the test, a second audit thus overwrote the failure that the test had just stored, and the repair had nothing to find.
In the product, an index build that records its failure updates a description beside apply. The search for the holder of a reused name had the same condition.

**Fix.** Both lookups lock each row by its key or name in a lateral subquery, so they get the updated row.

**Wrong guesses.** That the replica serves before the repair has run: it admits clients only afterwards. That the description had not arrived when the test altered it:
it had in all of 28 instrumented runs. In the 2 that failed, the row's next writer was a later audit. The wait that this guess added to the test is removed.

**Test.** `TestDescriptionIsFoundDuringAConcurrentUpdate`.

**Cost.** None known.
