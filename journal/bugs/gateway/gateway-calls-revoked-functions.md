# The gateway's own commands needed the client's privileges on built-in functions

**Found by** an independent tester (a model) for `set_config`, and by a developer (a model) for the others, by revoking all built-in functions.

**Symptom.** `42501` for statements that the primary answers:

| Revoked from `PUBLIC` | Failed |
|---|---|
| `set_config` | Each query of a session whose `SET ROLE` had to be checked again |
| `pg_current_snapshot`, or `USAGE` on `pg_catalog` | Each query, on PostgreSQL 14 and 15 |
| `pg_prepared_statement` | `EXECUTE`, after a function that can run `PREPARE` |
| `int8(integer)` | `COPY` of a table |
| `pg_backend_pid` | `inet_client_port` and `pg_stat_activity` |

**Cause.** The gateway runs its commands in the client's session, and the store follows the primary's privileges.

**Fix.** The role check is `SET LOCAL role FROM CURRENT`, and the probe of `COPY` has a limit that needs no cast. The other calls use functions of schema `slipstream`.

**Cost.** A client can read its own process ID and the texts of its own `PREPARE` commands through those functions, although the built-in ones are revoked.
On 15, six runs of `pgbench -S` gave 23,000 to 31,300 transactions per second before the change of the snapshot check, and 21,800 to 28,600 after it.

**Tests.** `TestRoleCheckNeedsNoPrivilegeOnSetConfig`, `TestGatewayCommandsNeedNoPrivilegeOnBuiltinFunctions`, `TestSnapshotCheckNeedsNoPrivilege` and `TestReplacedFunctionsNeedNoFurtherPrivilege`.
