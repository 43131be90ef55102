# Unpublished rows preceded the error of an isolation reset

A developer (a model) recorded this in `gateway-transactions.md`. On stores of 14 and 15, a view that resets `transaction_isolation` sent unpublished rows before its error.

**Cause.** Only the end of a result waited for the snapshot check.

**Fix.** If a transaction may change settings, up to 1 MiB of each result waits for the check. A larger one is refused if the code names `transaction_isolation`, and is streamed otherwise.

**Limit.** Rows still precede the error if the name is computed and the result exceeds 1 MiB, has a notice or fails. Withholding those would end streaming for every function with `SET` or `EXECUTE`.

**Test.** `TestResetOfTheIsolationLevelSendsNoRows`. `TestResetInsideAViewCannotReturnUnpublishedCommits` no longer accepts the unpublished row.

**Cost.** On 14 and 15, the first rows of such results come later.
