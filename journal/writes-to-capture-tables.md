# A member of pg_write_all_data made every replica seed

**Found by** an independent tester (a model), with `UPDATE slipstream.watermark SET counter = 0` and `DELETE FROM slipstream.capture_state`.

**Cause.** Two tables had no guarding `CHECK`, and a `CHECK` does not apply to `DELETE`.

**Fix.** Each table that has committed rows has a statement trigger whose condition calls a function that only Slipstream's role may execute. Set-up does not wait
for a user's transaction that has written `deferred_table`; the next set-up creates that trigger.

**Test.** `TestOtherRolesCannotWriteCaptureTables`.

**Cost.** One function call for each heartbeat. Such a role can still lock these tables, as it can any other.
