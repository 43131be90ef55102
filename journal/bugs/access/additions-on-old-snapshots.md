# A new grant or definition applied to an older snapshot

**Found by** independent testers (models). A role read a value that had been redacted in the commit that granted it `SELECT`. An open transaction called a new overload on its
old rows. After a table's drop or rename, even an autocommit query read the relation that then had its name, without the rows that the same commit had moved there.

**Cause.** The store resolves names and checks privileges in its newest catalog. Only changes of existing definitions were kept from older snapshots.

**Fix** (`internal/schema/addition.go`). A reconciliation reports *additions*: names, with the roles and the schema to which they are limited. A grant affects the roles that
could not read the object before, and the views and `SECURITY DEFINER` functions of those roles. A membership or `BYPASSRLS` affects every statement of the role and its members.
A cast or operator affects the users of its types. The gateway fails a statement of an older snapshot that can reach such a name with `40001`, and repeats a first query.

**Rejected.** A guard for each granted table: it fails the readers that had the privilege, and takes a lock and a catalog row for each of thousands of tables.
Names without a schema: a new tenant's schema would end the readers of every other tenant's views. So the gateway notes what a session puts into its search path.

**Test.** `TestOlderSnapshotsCannotUseAdditions`.

**Cost.** `CREATE` and `GRANT` can now end a reader, also one that has the name only as a column's, and a role's change ends that role's running queries.
A superuser's session counts as having any role once it may have used `SET ROLE`. Each such change costs apply up to three queries for each group of objects.

**What remains.** The members of a new extension apply to older snapshots, and so does a domain's new constraint in a statement that does not reach the domain's name.
