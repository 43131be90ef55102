# A decoding error of PostgreSQL made every replica seed

**Found by** an independent tester (a model), with [a nested `ON CONFLICT`](nested-speculative-inserts.md) on pgoutput.

**Cause.** A relay replaced an undecodable transaction by copies of its tables only for two known errors. After any other it started a new log.

**Fix.** Every internal error that follows a Begin message on a connection without streaming now identifies that transaction, and its tables are copied.

**Ruled out.** Without a Begin message, the relay could summarize the next commit whichever it is. If the slot itself were damaged, it would then summarize
every commit, heartbeats included, and replicas would stay stale instead of seeding.

**Test.** `TestNestedUpsertOnPgoutputNeedsNoSeed`.

**Cost.** A copy of each table that the transaction wrote, in place of a seed.

**Without a Begin message.** From PostgreSQL 15, an error before the transaction's first published row names no transaction. For the nested `ON CONFLICT`, the relay finds it in the WAL as the first
that confirms a speculative insert without a pending one. The same test covers that. Any other such error still causes a seed.
