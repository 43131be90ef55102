# A scan's check for users' code could race DDL

**Found by** a developer (a model), by reading [owner-code-on-primary](owner-code-on-primary.md). Neither race was reproduced on a running system.

**Causes.** A superuser's table was read by name, after the lookup of its owner. The owner of its schema could give the name to a table of its own in between.
Without `TEMPORARY`, a scan could not create the owner's function, and relied on a look at the catalog that `CREATE STATISTICS` can overtake.

**Fix.** If a less privileged role can rename the schema, the read goes through a view, which is parsed but not planned. `pg_depend` must show that the view is bound to the table.
If the temporary schema is denied, the view and the function go into a new schema of the rolled-back transaction. Slipstream's role has `CREATE` on the database for its publication.

**Test.** `TestRestrictedQuery`.

**Cost.** Each range of a superuser's table in an ordinary role's schema, or in `public` of an ordinary role's database, takes one rolled-back command and a transaction ID.

**What remains.** If Slipstream's role is no superuser and an event trigger rejects its commands, the scan still falls back on the look at the catalog.
