# Host rules, and members of a superuser

## pg_hba.conf

A role that the primary rejected could log in to a replica. The primary parses its own file (`pg_hba_file_rules`), once after each reload, and the gateway matches.

- The view drops quotation marks, so a role named `"all"` looked like the keyword. The line's text decides.
- `error` is also set for a `hostssl` line while SSL is off, which the server does load. Only a row without a type means a rejected file.
- The store truncates a role name to 63 bytes. Matching the client's longer name would have missed a `reject` line, so the gateway truncates first.
- Honouring `trust` was rejected: initdb's `host all all 127.0.0.1/32 trust` would admit every user of the replica's machine, and every client of a proxy on it.
- Letting the store parse `--hba-file` was rejected: an error could not be reported before the first seed ends, and an invalid line would keep the store from starting. The parser is 160 lines and fuzzed.

## Login triggers

| Option | Result |
|---|---|
| Real event triggers in the store | The first version. They fire before the gateway can import a snapshot, and so saw parts of a transaction. |
| A first trigger that fails unless its snapshot is a published one | Not built. Under load the store is nearly always between two. |
| A copy of the function that takes `tg_event` and `tg_tag` as arguments | Chosen. The gateway runs it as any query. It works only for PL/pgSQL. |

## The originals of replaced functions

A replacement runs as its caller, so the caller could also run the renamed original, and signal a superuser's session. `SECURITY DEFINER` would lose the role that PostgreSQL's own check needs, and
`session_user` would break the usual `SECURITY DEFINER` helpers that cancel queries. An aggregate runs its functions as the caller with its owner's `EXECUTE` privilege, so the check is its transition function and the original its final one.
The check had a second gap: a transaction's list of sessions is fixed at its first use, and lacked newer targets.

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

## The rules in detail

The rules change when the primary reloads, and stay if the reloaded file is invalid, empty or missing. If a replica has never received a valid file, or Slipstream's role may not
call `pg_hba_file_rules()`, the primary's roles are refused and `status` says why. The rules do not apply to `slipstream_reader`.

The replica's table `slipstream.object` holds the rules. Only superusers of the primary can read it, and members of `pg_read_all_data` that may call `pg_hba_file_rules()` there.

A role can log in directly after `CREATE ROLE`: unless the replica is over 1 s behind, the first login of each address and role waits up to 1 s for it to catch up.
That wait and the SCRAM salt do not show whether a role exists, except to an address from which it has logged in.

PostgreSQL shows only what its files contain. So a replica follows `pg_hba.conf`, its `@` files and a deleted custom parameter as a standby does that is cloned at one of these moments:

| Moment | It reads |
|---|---|
| A seed from the primary | `pg_hba.conf` |
| The first set-up | The parameters |
| A relay sees a reload or a restart, which is at once unless all relays are down or behind | Both |
