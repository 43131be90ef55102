# Policies and views tested the primary's OIDs on a replica

Found by a tester who compared about 130 statements through a router and on the primary, with the script `policy-tests-stored-oid-on-replica`.

**Symptom.** A policy with `pg_has_role(role_oid, 'MEMBER')` hid every row, and a view with `has_table_privilege(table_oid, 'SELECT')` was empty. The columns had the type `oid`, which is replicated as a number.
With `information_schema` in `search_path`, `SELECT ... FROM tables` listed the store's own table.

**Cause.** The functions for privileges count as portable, and only a client's own statement was checked for arguments that are not names. The views of `information_schema` were recognized only by the schema's name.

**Fix.** In a stored tree, the overloads that take an `oid` describe the server. In a routine's text, so does `has_*_privilege` with anything but constants and the session's roles.
`pg_has_role` does so if the routine's signature or text has `oid`. The names of the views count while the session's search path may have their schema.

**Open.** A routine's text that passes a table's `oid` column to `pg_has_role` looks like one that passes a name, as the helpers of many policies do. Moving all of those would move their tables' reads.

**Test.** `TestReplicaAllowlist`: `privileges_by_OID`, with the open case as an expected failure, and `information_schema_in_search_path`.
