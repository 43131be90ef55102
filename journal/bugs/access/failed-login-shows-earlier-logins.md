# A failed login showed which roles had logged in from its address

**Found by** the independent tests of 4bb018a (`k125-failed-login-shows-roles-of-its-address.sh`).

**Cause.** [The wait for a new role](failed-login-shows-a-role.md) was skipped for an address and role that had succeeded before.

**Fix.** Every client's login waits, unless the replica is over 1 s behind. Only a router's connection for a client that it has already authenticated does not.
Skipping the wait for a known address alone would refuse a new role from the application's host. A delay after the failure would not hide the time of the first SCRAM message.

**Cost.** Each login takes one heartbeat, as the first one did: 27 instead of 13 ms in the earlier measurement, and up to 1 s during the first second of an outage.

**Test.** `TestFailedLoginHidesWhetherItsRoleExists`, which now logs in first. It used to assert the shortcut.
