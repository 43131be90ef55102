# Revoked built-in functions had public copies

**Found by** the independent tests of 4bb018a (`k125-revoked-functions-have-public-copies.sh`).

**Symptom.** After the primary had revoked `pg_backend_pid`, `pg_prepared_statement` and `current_setting`, any role got their results from functions of schema `slipstream`.

**Cause.** The gateway runs its own queries in the client's session, so [it needs functions that the client can call](../gateway/gateway-calls-revoked-functions.md).

**Fix.** The copies are revoked. The replacement of `current_setting` ends in the built-in function, with its privileges. Slipstream's own parameters have a function that reads only those.
The two functions that only the gateway needs report the session's trace key, and the gateway refuses a query that calls them without it.

**Rejected.** Reading a router's custom parameters as `SECURITY DEFINER` would have exposed superusers' parameters to a timing attack. An aggregate keeps the caller's privileges.

**Limit.** The replacements of `inet_client_addr` and its siblings still have a public helper, which tells a client its own address.

**Test.** `TestStoreGivesNoRightThatAStandbyWithholds`.
