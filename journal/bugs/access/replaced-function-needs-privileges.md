# A replaced built-in function needs privileges on others

**Found by** a developer (a model), by reading. It is open.

**Symptom.** After `REVOKE EXECUTE ON FUNCTION jsonb_object_field_text FROM PUBLIC`, `inet_client_port()` gives `42501` on a replica and an answer on the primary.

**Cause.** The store replaces some built-in functions with SQL or PL/pgSQL, which calls other built-in functions and operators with the client's privileges.

**Attempts.** Only the calls of `pg_backend_pid` were [replaced](../gateway/gateway-calls-revoked-functions.md). `SECURITY DEFINER` was not tried: the replacements have to see the caller's role, or to be inlined.

**Test.** `TestReplacedFunctionsNeedNoFurtherPrivilege` expects the failure.
