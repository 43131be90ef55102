# What credentials grant, and other limits that stay

The documented holes of 4bb018a were examined again, because a warning is no fix. Two were closed: operator commands and profiles now need the node's account, root or a token.
This entry has the others. **Each verdict is an argument. No alternative was built, and no new test compares them with a standby.**

| Limit | A physical standby | Why it stays |
|---|---|---|
| The relay's token gives all rows and password verifiers. | The password of a `REPLICATION` role gives the same through `pg_basebackup`. | A replica has to receive them, and the token is all that identifies one. A second token for clones would protect nothing that the relay's stream does not carry in time. |
| A relay without a token admits whoever comes through a local proxy of its account. | `peer` authentication admits the same proxy. | The kernel names only the last hop. Use a token. |
| The router's token lets its holder state any client address, and behind a load balancer rules see the balancer's. | Behind any pooler or balancer, rules see its address. | Only the router knows the address. Its holder still needs each role's password. The PROXY protocol would be a new feature. |
| `slipstream_reader` ignores policies and the primary's host rules. | It has no such role. | It exists only with `--reader-password-file`, for primaries whose passwords cannot be read. It has no identity on the primary to which a policy could apply. `--hba-file` restricts it. |
| A stale replica decides a login by old roles, and counts `CONNECTION LIMIT` by itself. | The same. | Refusing logins while stale would also refuse `max_staleness = off` during an outage. Under any other requirement, the session's reads wait for the new privileges. |
| A relay on the wal source receives the WAL of every database. | The same. | Physical replication has no filter. `--source pgoutput` receives one database. |
| With `fsync = off`, replicas can hold commits that the primary loses. | The same. | The primary reports those commits as flushed, so no receiver can tell. `preflight` warns. |
| An upgrade keeps rows that an earlier release got wrong. | The same after a fix of replay. | Nothing in a store records which rows are wrong. Only a comparison with the primary finds them, and an automatic one would scan every table of the primary once for each replica. The upgrade steps name `verify`. |
| A damaged page is read before it is detected. | The same, and it never detects it. | See [the argument](../../bugs/store/undetected-disk-damage.md). |

The choice was to spend the time on faults that ordinary use meets. The cheapest next step is a test for each "the same", as `TestDamagedFileIsReadAsOnAStandby` has for the last row.
