# Two gaps in the privileges on parameters and system columns

Found by an independent tester (a model) in [the new privileges](narrow-privileges.md). No release had those.

| Effect | Cause | Fix |
|---|---|---|
| A member of a superuser or of `pg_write_all_data` lacked that role's privileges on parameters. | It inherits from a proxy role, which got copies only of the privileges on other objects. | `copy_proxy_privileges` includes parameters. |
| On wal, a former owner kept a system column's privilege for up to 2 s after `REASSIGN OWNED`. | The audit that follows the command copied only the privileges of the table and its ordinary columns. | It copies those of system columns too. |

**Test.** `TestNarrowPrivilegesFollowOwnersAndMemberships`.

**Cost.** On the primary, one index lookup for each audited relation. That was not measured.
