# Replicas kept old passwords after Slipstream's former role was demoted

Found by an independent tester (a model): `old-password-stays-valid-after-change-of-slipstream-role`.

**Cause.** Set-up left its `SECURITY DEFINER` functions with an earlier superuser. Once that role lost `SUPERUSER`, they could not read `pg_authid`, and a replica kept the verifiers that it had.

**Fix.** A superuser's set-up takes over the schema, the functions and the tables. A replica removes a password that has become unreadable, as the manual always said.

**Wrong guess.** The first version failed with pending trigger events, and I moved the table that has them to the front. The event triggers were the cause: they run as the former
owner, and so did not recognize set-up's own `ALTER TABLE`. The functions now change their owner first.

**Tests.** `TestPasswordsFollowAChangeOfSlipstreamsRole`, `TestPasswordThatBecomesUnreadableIsRemoved`.

**Cost.** Relays with different superuser roles take the objects from each other at each start.
