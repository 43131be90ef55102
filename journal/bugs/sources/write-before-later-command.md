# A later command hid a catalog write from the WAL decoder

**Found by** earlier work, which documented it. A transaction revoked a privilege by `UPDATE pg_proc`, and then created another function. Its commit was not marked, so reads without a freshness demand had the old privilege until the next heartbeat.
An `ALTER TABLE` likewise left an earlier conversion under `event_triggers = off` to [the audit's heuristics](../capture/hidden-rewrite.md).

**Cause.** The decoder could not see where a command starts, so a description also cleared the writes that preceded its command.

**Fix.** The start trigger now fires for every command. In a superuser's transaction that has written, it inserts and deletes a row of `deferred_table`. No later description clears the writes before that row.
Nested commands write none, because the outer command's writes are still undescribed.

**Rejected.** A logical message would reach the consumers of other slots. An audit after every commit with DDL would make reads wait.

**Test.** `TestLaterCommandHidesNoCatalogWriteFromTheDecoder` failed in all four cases without the fix.

**Cost.** One more trigger call in each DDL command, and two WAL records in those transactions. Neither was timed.

**Remains for the probe before each heartbeat.** A session whose login may not write `pg_class`; a write inside a running command, or before a command on an extension;
and a primary on which Slipstream's role is no superuser and so keeps an earlier release's trigger.
