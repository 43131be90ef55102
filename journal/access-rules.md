# Host rules, and members of a superuser

## pg_hba.conf

A role that the primary rejected could log in to a replica. The primary parses its own file (`pg_hba_file_rules`), once after each reload, and the gateway matches.

- The view drops quotation marks, so a role named `"all"` looked like the keyword. The line's text decides.
- `error` is also set for a `hostssl` line while SSL is off, which the server does load. Only a row without a type means a rejected file.
- The store truncates a role name to 63 bytes. Matching the client's longer name would have missed a `reject` line, so the gateway truncates first.
- Honouring `trust` was rejected: initdb's `host all all 127.0.0.1/32 trust` would admit every user of the replica's machine, and every client of a proxy on it.
- Letting the store parse `--hba-file` was rejected: an error could not be reported before the first seed ends, and an invalid line would keep the store from starting. The parser is 160 lines and fuzzed.

A login trigger's function can only be called as an event trigger, so the store has real ones. They fire before the gateway can import a snapshot.

## Members of a superuser

A superuser's access was a membership in `slipstream_superusers`, which its members inherited. PostgreSQL has no privilege that a role holds and its members do not.

| Option | Why not |
|---|---|
| A real superuser | Files and programs of the replica's machine. |
| Members inherit nothing | They lose the superuser's own tables, which is the usual purpose of `GRANT postgres TO x`, and escape its restrictive policies. |
| A superuser with members loses its access | Its views and `SECURITY DEFINER` functions fail, and so do seeds from a peer. |
| A second role owns its objects | The catalogs show another owner, and views still need the superuser. |
| Members inherit from a proxy with copies of its grants and policies (chosen) | Extra entries in the catalogs, but only where such a member exists. |

For `SET ROLE`, a superuser joins a role that is a member of all roles. The first version avoided the cycle, and so could not `SET ROLE postgres`. It also granted that role
to itself, which the test noticed only because it counts seeds. The row is now inserted directly. A superuser with an ordinary member does not join, because that member could then assume every role.
`pg_has_role`, which policies use, is redefined to account for superusers and proxies.
