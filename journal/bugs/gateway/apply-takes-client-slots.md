# Apply's sessions used up the clients' connection slots

**Found by** an independent tester (a model). After 200 concurrent transactions of 10,000 rows, a replica admitted about 265 clients instead of 500.
The next one got `53300`.

**Cause.** The store had `superuser_reserved_connections` equal to the bound of the replica's own sessions, in the belief that those are taken from the reserve.
PostgreSQL instead admits another role only while that many slots are free, so each own session also cost a client's slot.

**Fix.** The reserve is 16, on top of the own sessions and the 500 clients. The gateway's count of its clients keeps apply's slots free.

**Rejected.** Adding the old reserve to `max_connections` a second time, which enlarges the lock table for slots that nobody uses.

**Test.** `TestOwnSessionsLeaveTheClientsTheirSlots` checks the settings against PostgreSQL's rule. The tester's script checked the real logins.

**Cost.** Shared memory for 16 more connections.
