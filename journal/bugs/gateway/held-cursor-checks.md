# A WITH HOLD cursor escaped all checks

Found by an independent tester (a model). On stores of 16 and later, such a cursor ignored a demand in its view, applied a replaced view to old rows, and committed a `CLUSTER`.

**Cause.** Its query ran inside the store's `COMMIT`, after the gateway's checks. Only 14 and 15 evaluated it earlier.

**Fix.** Every version evaluates the cursor at its `DECLARE`. That now shares one exchange with the verification, so a first query can be repeated for a demand. The check of changed names follows the evaluation.

**Not chosen.** A check after `COMMIT` cannot prevent a write or see a local setting.

**Test.** `TestHeldCursorPassesAllChecks`.

**Cost.** On 16 and later, a cursor that is closed before its commit is now evaluated in full, and a function that declares a `WITH HOLD` cursor gets `0A000`.
