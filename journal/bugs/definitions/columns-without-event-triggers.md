# DDL after columns that fired no event trigger caused a seed

**Found by** two independent testers (models), as regressions. In one transaction, an ordinary `ADD COLUMN` followed one under `event_triggers = off`. Or `ADD PRIMARY KEY` followed
`EXPLAIN ANALYZE CREATE TABLE AS` and a column's `GRANT` and `REVOKE`. Replicas seeded again.

**Causes.** `ALTER TABLE` described [only its own columns](descriptions-by-command.md). And a rewritten column counted as the [trace of an earlier description](../capture/ddl-after-explain-analyze.md), although `GRANT` describes no relation.

**Fix.** Until a transaction has emitted 32 payloads, a command describes all columns of its tables that the transaction has written, and takes no column for such a trace.

**Failed attempt.** Omitting the marker altogether in that time described 180 links for 60 attached partitions, above the bound of `TestCommandsOfOneTransactionAreReconciledOnce`.

**Test.** `TestCommandsDescribeColumnsThatFiredNoEventTrigger`.

**Cost.** Up to 32 repeated descriptions of a column. PostgreSQL's counter includes a session's recent transactions, so the seed can remain after a burst of DDL. It also remains for such a column alone, as documented.
