# Memberships of and in built-in roles failed open

**Found by** an independent tester (a model). After `GRANT restricted TO pg_read_all_data`, a restrictive policy and a `+restricted reject` line did not apply on a replica.
Nor did a restrictive policy for `pg_write_all_data`, or `REVOKE pg_read_all_settings FROM pg_monitor`.

**Cause.** Built-in roles were not described, and the store left out memberships in those that it must not grant, although policies name them.

**Fix.** The primary describes a built-in role's memberships as direct ones of its members. A withheld built-in role gets a proxy, as a superuser does, which has
its grants and policies and none of its powers. The store's `pg_monitor` follows the primary's three default memberships.

**Rejected.** Granting to the store's built-in roles: `GRANT postgres TO pg_monitor` would form a cycle through `slipstream_superusers`.

**Test.** `TestMembershipsOfBuiltinRoles`.

**Cost.** `pg_auth_members` has further rows on a replica. A member of such a role makes each schema change update the proxies.
