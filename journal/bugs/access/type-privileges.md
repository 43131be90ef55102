# Privileges on types were not followed

**Found by** a developer (a model), in [unfollowed-revocations](unfollowed-revocations.md). `has_type_privilege` was true on a replica after `REVOKE USAGE ON TYPE`.

**Cause.** No description had a type's privileges, because no read needs them.

**Fix.** The list of built-in privileges has those of all types, row types included. `GRANT`, `REVOKE` and a new type with default privileges send it.

**Test.** `TestReplicaFollowsPrivilegesOnTypes`.

**Cost.** Building the list also reads `pg_type`. With default privileges on types, each new type sends the whole list.

**What remains.** Privileges on parameters and system columns, and `ADMIN OPTION`. A replica denies what they would allow. Finding those of system columns would scan
`pg_attribute` in each poll, and a granted parameter such as `log_min_messages` could disturb the gateway's checks.
