# An owner's code ran in the store, as its superuser or with write access

**Found by** an independent tester (a model), in three ways. An indexed PL/pgSQL function with a parameter `found` called an overload that the check had not seen, and changed
another role's rows. `"$user"` in an indexed function's search path made the build and apply call different functions, so the index lost rows. A statistics expression with
`query_to_xml` committed an `UPDATE` in the store's `ANALYZE`.

**Cause.** The purity check parsed a body once, as SQL and as the superuser. The check of statistics looked only for user-defined functions.

**Fix.** The body is parsed under each search path that some role can have: with each schema that `$user` can name, and with and without each schema that `PUBLIC` may not use.
All results must be equal. That keeps the index of an ordinary `SET search_path FROM CURRENT`, which refusing `$user` would have lost. The check is repeated when a schema's
privileges change, a role gets a schema's name, or the replica starts, which also removes what an earlier release accepted. Statistics may call only immutable functions, and
built-in ones that are stable and parallel safe.

Relatives that were found by reading, and are refused too: a PL/pgSQL variable with a column's name; a user's cast or domain on the result, whose check a seed from a peer
would run with the right to read every table; an extension's SQL function whose names resolve through the user's search path. Of these, only the domain has a test.

**Test.** `TestExpressionsThatCanRunUncheckedCodeAreLeftOut`.

**Cost.** Such indexes and statistics objects are left out, as is an index whose function has over 32 possible search paths. Queries run without them.
