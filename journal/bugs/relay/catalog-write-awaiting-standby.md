# Rows preceded a catalog write that awaited a synchronous standby

**Found by** a developer (a model), as a limit of [an earlier fix](../sources/catalog-order-on-pgoutput.md). On pgoutput, the relay did not mark a commit with `UPDATE pg_class` and an `INSERT` while it waited for a standby.
Replicas could so show its row under the old definition.

**Cause.** The relay decodes a commit before it is visible, so the probe saw unchanged catalogs.

**Fix.** A direct write keeps its lock on the catalog until it is visible. The query that [reads such locks for roles](../access/revoke-awaiting-standby.md) now reads those of the audited catalogs too.

**Test.** `TestCatalogWriteThatAwaitsAStandbyIsMarked` failed without the fix.

**Cost.** Replicas publish nothing while such a commit awaits the standby. Some DDL keeps that lock too.

**A rewrite.** An independent tester (a model) then converted a column under `event_triggers = off` and inserted a row, and read the new row beside the old values even with `max_staleness = 0`.
A rewrite keeps a lock on the row type of its transient table. So a commit now also counts if it has such a lock and an exclusive one on a published table, and no event trigger has written `schema_change`.
The exclusive lock alone would have included `TRUNCATE`. A `VACUUM FULL` that awaits the standby counts too.

**Remains.** Most other DDL under `event_triggers = off` keeps no lock on a catalog. Marking every invisible commit would need an audit for each commit of a primary with a synchronous standby.

[A later change](../../decisions/capture/probe-before-commit.md) replaces this check.
