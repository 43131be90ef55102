# DDL right after EXPLAIN ANALYZE CREATE TABLE AS caused a seed

**Found by** an independent tester (a model). `ADD PRIMARY KEY` on such a table made every replica seed again. So did the `matview` script of PostgreSQL's regression tests.

**Cause.** `EXPLAIN ANALYZE` fires no event trigger, so only the next [audit](../../decisions/capture/catalog-audit.md) describes the relation. An earlier command described parts of a relation that replicas
lacked. A view or a policy on it had the same problem, and so had a relay's own `REPLICA IDENTITY FULL` on a materialized view.

**Fix.** A command first describes each relation that it alters or refers to, if that is unpublished, newer than the last audit, and shows no trace of an earlier command.
The description has the form of an audit, so replicas that have the relation ignore it. The audit itself now looks for valid indexes, because `relhasindex` survives a rollback.

**Rejected.** Ordinary entries of mode `observe` could restore a column that a concurrent transaction has dropped from a table that is only referred to.

**Test.** `TestCommandsFollowExplainAnalyzeBeforeAudit`.

**Cost.** One more catalog query in most DDL commands, and one more payload for a command on a keyless table that no audit has seen yet.
