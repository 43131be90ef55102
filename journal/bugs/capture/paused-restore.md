# A relay repaired its objects in the middle of a paused restore

**Found by** the independent tests of 4bb018a: `restore-with-psql-fails-after-pause-of-its-input`. The restore failed with `already exists`, and left the user's tables empty.

**Cause.** A `psql` session counted as a restore only for 1 s after its last statement.

**Fix.** `FindUnfinishedRestore` also counts an idle session, under any `application_name`, for up to 15 minutes. Its last statement must look like a dump's, and be newer than the last intact state that the relay has seen.
The event triggers must be as a restore leaves them: all absent, or a prefix in the order of their names while the session works on them.

**Rejected.** The event trigger cannot mark the session: `--clean` begins with `DROP EVENT TRIGGER`, which fires none. Counting every idle `psql` would let an operator's open terminal delay any repair.

**Test.** `TestRelayWaitsForARestoreWhoseInputPauses`.

**Cost.** An operator who drops all event triggers and leaves the session open delays the repair by up to 15 minutes. `status` names the process.
