# A GRANT waited for a table that it did not name

**Found by** an independent test of the fix in [grant-beside-identity-change](grant-beside-identity-change.md): `grant-waits-for-same-named-table-of-other-schema`.
`GRANT ... ON tenant_b.orders` waited without a limit for a transaction that added a key to `tenant_a.orders`. When both then updated one row, the other migration failed with `deadlock detected`. 4bb018a had neither effect.

**Cause.** The `GRANT` locked every table whose name was any word of the text, in any schema. That search was written to find candidates for a description, where a false match is harmless.
The names of roles, columns, schemas and functions matched too.

**Fix.** `parse_grant_targets` reads the objects between `ON` and `TO` or `FROM`, and `list_grant_targets` resolves them in the user's `search_path`.
A limit on the wait was rejected: a `GRANT` on the table itself would then fail with `tuple concurrently updated` again.

**Test.** `TestGrantLocksOnlyItsOwnTables`.

**Cost.** One run each on a loaded machine, with 1,500 schemas that have a table `orders`:

| | 4bb018a | Before | After |
|---|---|---|---|
| 100 `GRANT`s on those tables | 302 ms | 2,024 ms | 304 ms |
| 300 of them in one query string | 1,231 ms | 5,508 ms | 2,545 ms |
| 400 `GRANT`s on a table with a unique name | 351 ms | 613 ms | 441 ms |
