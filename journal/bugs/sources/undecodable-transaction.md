# Rolled-back DDL made pgoutput start a new log

**Found by** a [random test](../../decisions/sources/pgoutput-corrections.md), and shown on the real system by an independent tester (a model). A transaction rolls DDL back to a savepoint, `pg_class` is vacuumed,
and its next DDL reuses the item pointer. The relay started a new log, and its replicas seeded.

**Cause.** PostgreSQL's bug 19555: the walsender sees two versions of the table's row, and fails with `unexpected duplicate for tablespace` on every connection.

**Fix.** The relay reads that one transaction from the physical WAL, which the logical slot retains. It logs the transaction's schema changes, and a copy request in place of each table's rows. That needs no historic catalog
and no decoder for a type. If a written file no longer exists, every relation that this or a later commit has locked exclusively is requested. The next connection starts after that commit.

| Option | Verdict |
|---|---|
| A second connection that publishes only the schema changes | By reading, the error precedes the publication's filter. |
| Fill the walsender's cache with `pg_filenode_relation` first | Not built. It hides the error, and the walsender could then use the wrong version of the row. |
| Prevent the reuse | No lock that capture could hold stops the pruning of a page. |

**Test.** `TestUndecodableTransactionCausesNoSeed` counts a second seed without the fix.

**Cost.** The tables that the transaction wrote are unreadable until they are copied. The WAL reader now also passes on lock records, which was not timed.

**Still open.** On 14, or without a physical replication connection, replicas seed as before.
