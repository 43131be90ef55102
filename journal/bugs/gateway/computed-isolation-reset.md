# A notice showed unpublished rows after SET ... TO DEFAULT

**Found by** the independent tests of 4bb018a: `k108-rows-after-snapshot-precede-error.sh`. On a store of PostgreSQL 15, a function ran a computed `SET LOCAL transaction_isolation TO DEFAULT`,
and its notice with a later row preceded the error.

**Cause.** The trace recognized only the token after `RESET`. It also missed a comment or an escape there.

**Fix.** A traced command counts as a reset if its text has the parameter's name or a Unicode escape, and anywhere `RESET` or `DEFAULT`. The gateway applies that finding before any later notice, row or error.

**Test.** `TestComputedResetOfTheIsolationLevelSendsNoNotice`.

**Cost.** On 14 and 15, a computed utility command that has both words for another reason gets `25001`.
