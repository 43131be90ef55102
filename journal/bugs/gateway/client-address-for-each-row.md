# A policy with inet_client_addr() read a file for each row

**Found by** an independent tester (a model). 100,000 rows under `USING (inet_client_addr() << network)` took 5.6 s, against 0.04 s on a standby, and so exceeded statement timeouts.

**Cause.** The replacements of the four address functions and of `system_user` read the session's client file at each call.

**Fix.** Their inner functions are `IMMUTABLE`, so the planner puts the value into the replacement's cached plan. A plan belongs to one session, and the file is written before its first query.
A router's connection [discards those plans](../../decisions/router/client-addresses.md) when its client changes.

**Rejected.** A cache in a setting, which a client could overwrite to pass the policy.

**Test.** `TestReplacedFunctionsInsideDefinitions` counts the reads.

**Cost.** None. One PL/pgSQL call for each row remains, so such a policy is still slower than on a standby.
