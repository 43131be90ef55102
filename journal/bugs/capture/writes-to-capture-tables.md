# A member of pg_write_all_data made every replica seed

**Found by** an independent tester (a model), with `UPDATE slipstream.watermark SET counter = 0` and `DELETE FROM slipstream.capture_state`.

**Cause.** Two tables had no guarding `CHECK`, and a `CHECK` does not apply to `DELETE`.

**Fix.** Each table that has committed rows has a statement trigger that rejects every role but its owner. Set-up does not wait
for a user's transaction that has written `deferred_table`; the next set-up creates that trigger.

**Failed attempt.** The first trigger called `require_capture_role`. After a `REVOKE` from Slipstream's own role, the heartbeat then named that function and not the altered object.

**Test.** `TestOtherRolesCannotWriteCaptureTables`.

**Cost.** One function call for each heartbeat. Such a role can still lock these tables, as it can any other.
