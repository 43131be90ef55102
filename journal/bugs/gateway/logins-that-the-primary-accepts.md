# The gateway refused logins that the primary accepts

| Login | Cause | Fix |
|---|---|---|
| `channel_binding=require` with an RSA-PSS signature | No hash was known for it. | Read the hash from the signature's parameters, because Go names PSS only with a salt of the hash's length. |
| `replication=OFF` | Only lower case was accepted. | PostgreSQL's rule for booleans. |
| `min_protocol_version=3.2` | The gateway negotiated 3.0. | Version 3.2 only allows longer cancel keys, so it is accepted as it is. |
| Directly after `CREATE ROLE` | The role had not been applied. | An unknown role waits up to 1 s for every earlier commit. |

**Cost.** The time of a failed login can show whether its role exists. Waiting at every login would hide that, and cover a changed
password too, but would add a round trip to the primary to each login, and a second on a stale replica.

**Tests.** `startup_test.go` and `TestTimedLoginDirectlyAfterCreateRole`.
