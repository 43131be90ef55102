# The primary stores no secret, and a loopback relay checks accounts

## Rules of pg_hba.conf

The primary kept the loaded rules in a table, because PostgreSQL shows only the present file. No table hides from `pg_read_all_data` with `BYPASSRLS`, and every logical slot could decode the rules too.
That table had caused three further bugs: default privileges, its loss in a crash, and dumps by the owner.

| Option | Verdict |
|---|---|
| Attach the file's rules to each capture, as the verifiers are | Alone, it follows unloaded edits. |
| The relay remembers the load time | It would need a file, and a second relay or a seeded replica can be elsewhere. |
| Attach the rules with the load time, and let the replica take them once for each | Chosen. Relays have no state. |
| Parse the file in each poll, so that a replica without rules gets a corrected one | Rejected: parsing can resolve the names of RADIUS servers (by reading). The description has the file's size and time instead. |

**Changed contract.** A seed from the primary now reads the file, and no longer gets the loaded rules. A new standby does the same, as `TestNewReplicaFollowsUnloadedEditsAsANewStandbyDoes` shows.
Set-up drops the earlier table and empties the column, which stays because dropping it would wait for `pg_dump`. Earlier WAL and backups still have the rules.

## Loopback

Any local account could subscribe to a relay without a token, and so receive rows and verifiers. TCP has no `SO_PEERCRED`, so the relay asks the kernel who owns the client's socket.
`sock_diag` answers in constant time. `/proc/net/tcp` lists every socket, and is the fallback. A closed socket reports user 0, so one without an inode counts as unknown.
A required token would have broken the quick start.

The first version read the load time together with the rules, when the relay decoded the capture. A commit is decoded before it is visible, so that could be the previous
load time, and replicas then kept their outdated rules until the next capture. One run of `TestLoginRulesFollowThePrimary` failed with that symptom. The load time is no secret, and is now part of the capture.
