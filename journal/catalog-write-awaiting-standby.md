# Rows preceded a catalog write that awaited a synchronous standby

**Found by** a developer (a model), as a limit of [an earlier fix](catalog-order-on-pgoutput.md). On pgoutput, the relay did not mark a commit with `UPDATE pg_class` and an `INSERT` while it waited for a standby.
Replicas could so show its row under the old definition.

**Cause.** The relay decodes a commit before it is visible, so the probe saw unchanged catalogs.

**Fix.** A direct write keeps its lock on the catalog until it is visible. The query that [reads such locks for roles](revoke-awaiting-standby.md) now reads those of the audited catalogs too.

**Test.** `TestCatalogWriteThatAwaitsAStandbyIsMarked` failed without the fix.

**Cost.** Replicas publish nothing while such a commit awaits the standby. Some DDL keeps that lock too.

**Remains.** Most DDL under `event_triggers = off` keeps no lock on a catalog. Marking every invisible commit would need an audit for each commit of a primary with a synchronous standby.
