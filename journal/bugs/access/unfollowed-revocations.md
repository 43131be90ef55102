# Three kinds of REVOKE were not followed

**Found by** an independent tester (a model). A role still ran `DO` after `REVOKE USAGE ON LANGUAGE`, and still called a range's constructor, and the function of an
extension in `pg_catalog`, after `REVOKE EXECUTE`.

**Cause.** These objects have no description, and the list of built-in privileges had only the OIDs of initdb.

**Fix.** That list has them too. It is also sent by `CREATE TYPE ... AS RANGE` and by an extension's script, because default privileges apply to their functions.
Restoring the store's own list no longer undoes the denial of a function.

**Test.** `TestRevocationsOnUndescribedObjects`.

**Cost.** Building the list reads all of `pg_proc`, not only its built-in rows.

**What remains.** Privileges on types, parameters and system columns, and `ADMIN OPTION`, are not followed. They let no role read more, but the functions that report them differ.
