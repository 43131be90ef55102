# An open transaction locked the publication

An independent tester (a model) found three effects on PostgreSQL 15 and later. While one transaction had created a table:

- a second `CREATE TABLE` waited in the lock's queue, which made the first one's `UPDATE` a deadlock victim;
- two `SET UNLOGGED` commands in one query string waited without a limit;
- a new partition stayed unpublished, so its parent was unreadable until the unrelated transaction ended.

Without a superuser, a table that lost its key then also rejected updates.

**Cause.** The event trigger ran `ALTER PUBLICATION`, whose exclusive lock lasts until the transaction ends.

**Options.** Inserting into `pg_publication_rel` needs no lock, but the primary's catalogs are the user's. Publishing only at the commit loses the rows of every load on pgoutput.
One publication for each table fails on pgoutput, which takes a fixed list of names. Polling alone ends the deadlock, and leaves the other two effects.

**Fix.** A transaction publishes its tables in the first free one of 16 staging publications, and moves them at its commit if that needs no wait. A relay moves the rest. Waits with a timeout poll.
Relays of earlier releases read only one publication, and pgoutput fails on a publication that is newer than its position. So staging starts only when every older slot's relay has declared that it reads them.

**Wrong turns.** A table for that state would have made a running relay of the last release see an alteration, so it is in columns of `capture_state`.
The move changes the OID that audits compare. The store saved that field only together with another change, so the first build seeded at the next audit.
Saving it always then showed that a transaction with an old snapshot reported an outdated OID. It now reads the latest one.
An independent tester (a model) then found two more. A missing slot counted as a retired relay, so after a failover in mid-upgrade an old relay lost deletes. Only a declaration counts now.
And a job could lock a staging publication that still had tables, so empty ones come first.

**Tests.** `TestTransactionPrefersAnEmptyStagingPublication`, `TestOpenTransactionDelaysNoOtherTable`, `TestStagingPublicationsAwaitTheReadersOfOlderSlots`.

**Cost.** 16 more publications. A transaction that creates tables reads `pg_locks` twice, runs two more `ALTER PUBLICATION` commands and writes one more schema change.

**What remains.** A transaction that *unpublishes* a table still holds the lock, and a second one then uses the last release's direct delete from `pg_publication_rel`, or waits.
