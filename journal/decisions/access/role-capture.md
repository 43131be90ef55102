# Role changes in commit order

## Problem

Roles fire no event trigger, and a relay polled them every second. A role read the row that committed together with its revocation in 8 of 10 attempts, despite `max_staleness = 0`.
A failed poll was only logged: a `FOR ALL TABLES` publication made its `UPDATE` of a keyless table fail, and dropped users kept reading. Its payload also gave every logical slot the password verifiers.

## Commit order

| Option | Verdict |
|---|---|
| Decode the shared catalogs' rows from the WAL | Exact and without a pause, but a second implementation of the descriptions. An update omits unchanged bytes, which no query returns, and verifiers and settings can be in TOAST. Not built. |
| At the commit, the relay reads the present roles and adds them to it | Wrong when the relay lags: after a revocation and a later grant, it would show the rows between them with the grant. |
| The relay holds back the log until its poll arrives | It would have to merge an unbounded range of commits and streams into one. |
| The decoder marks the commit, and replicas apply on but publish nothing until the capture arrives | Chosen. |

- The capture names the marked transaction, so a replica that catches up resumes at the same position as the others. A relay can die before it writes that, so a heartbeat that was requested after the mark also ends the suspension.
- The mark commits with the transaction in the store, so a restart does not publish that state.
- New reads wait instead of using the last snapshot. PostgreSQL checks privileges against the latest catalog, so that snapshot would show deleted rows to a role that was granted access after their deletion.
- A commit record is in the WAL before its transaction is visible, for as long as a synchronous standby takes. The capture waits for it.
- The cost: role changes that follow each other faster than one capture hold reads until they pause. Decoding the rows would remove that.

On pgoutput nothing marks a commit. Each heartbeat is preceded by a comparison of the row versions of the role catalogs and of a hash of the owners in `pg_shdepend`. That hash leaves out
temporary objects, which would otherwise cause a payload for each heartbeat. A `min_lsn` read already waited for a heartbeat's answer, and there also waits for its snapshot.

A capture is one message, because a relay that was paused between its statement and its `COMMIT` would now stop the other relay's heartbeats.

## Verifiers

Encrypting them needs a key that survives a failover and that no logical slot, dump or other role can read. No ordinary table or catalog offers that. So the payload has only the row versions of
`pg_authid`, and each relay reads the verifiers when it decodes one. A lagging relay sends a password early, which is the one that the primary accepts by then.

## Resulting rules and constants

Privileges and policies change in commit order. Roles, memberships, those settings, database privileges and `REASSIGN OWNED` fire no event trigger, so a relay
captures them before each heartbeat. While that fails it writes no heartbeat, and its `status` gives the error.

No snapshot has a commit's rows without the role changes before it: a replica publishes none from such a change until its capture. A pgoutput relay finds these changes by its
probe.

During an uninterrupted series of role changes, a relay locks their catalogs for one capture every 250 ms. If an open transaction has changed a role, it instead delays the others for about half a second at a time. If its role is neither a superuser nor, from PostgreSQL 17, a member of `pg_maintain`, replicas are stale until the series pauses.

## Privileges on a replica in detail

- A superuser of the primary can read every table, run every user-defined function and `SET ROLE`, but is no superuser on a replica.
  While it has a member that is no superuser, it can `SET ROLE` only to roles that it was granted.
  From PostgreSQL 15, it and its functions can set the `log_` parameters except `log_min_messages` and `log_error_verbosity`, `lc_messages`, `temp_file_limit`, `session_replication_role`, `plpgsql.variable_conflict`, `compute_query_id`, `track_functions` and `track_io_timing`.
- A member of a superuser role inherits that role's objects, grants and policies, and nothing else. The replica copies them to a role
  `slipstream_role_<OID>_privileges`, which shows in the catalogs.
  It needs `SET ROLE` to read `pg_authid`, or a table of the superuser that has a restrictive policy or one that fails for it, as by recursion.
- Of the built-in roles, only `pg_read_all_data`, `pg_signal_backend` and the monitoring roles are granted. A member of another one inherits only its grants, policies and memberships.
- Grants and revocations on catalogs, `information_schema`, types that `PUBLIC` may not use, languages and built-in functions are followed, except a grant on a function that is restricted by default, such as `pg_read_file`.
  So are those on parameters, by the next heartbeat, except developer options, paths and preloaded libraries.
- `CREATEDB`, `CREATEROLE` and `REPLICATION` have no effect. They show in `pg_roles`, `pg_user` and `pg_shadow`. Reading them in `pg_authid` is [refused](../../../docs/catalogs.md).
- A role whose name is invalid in the database's encoding cannot log in. A view, function or policy with such text, or a table with such a name, is refused.
