# Commands that event triggers see too late

## DETACH PARTITION CONCURRENTLY

Its first transaction hides the partition, and a canceled command leaves it so. The start trigger queues a deferred trigger, which reads `inhdetachpending` when that transaction commits.
Finding the partition in the statement's text was rejected: a false match would hide rows.

## DROP INDEX CONCURRENTLY of a replica identity

Its first transaction removes the identity, and it fails if its transaction already has an ID, so the trigger cannot unpublish the table. Always refusing the command would break migrations,
and `dblink` may be absent. The trigger instead takes advisory locks, which need no ID, and waits for the relay's poll to unpublish the table. The locks end with the first transaction, when the table is
ineligible anyway. With no relay the command fails after 10 s: one failed DDL statement is better than failed writes.

Failure: under `REPEATABLE READ` the waiter's check locked the publication entry that the relay had to drop. The check now runs in a subtransaction that is rolled back.

## RENAME VALUE

The rename waits for the writers of the tables that it sees. Three cases remained, with both sources:

- A table that it cannot see, because its snapshot is older. The rename now lists the tables that it waited for, and the store copies the other users of the enum.
- DDL that commits after it. The store sees that the payload's snapshot lacks the rename. It copies the enum's tables, or seeds again if the DDL has a constant of the enum.
  The first version still stored wrong labels, because a new table's "empty" entry took precedence.
- A seed whose slot was being created. The slot does not wait for the newest transactions, and the seed skips the rename's payload. The snapshot is now taken again if a label changed meanwhile.

Sending label OIDs would remove the problem, but pgoutput cannot.
