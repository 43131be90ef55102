# A new publication failed the updates of a busy table

Found by an independent tester (a model). A table with a `WITHOUT OVERLAPS` key and a generated column had `FULL` from Slipstream. While a reader held it,
`CREATE PUBLICATION ... FOR ALL TABLES` succeeded, and every update failed until a relay got the table's lock. A column list does the same.

**Cause.** The event trigger tried once, for 30 ms, to reset the identity, and then left the table to a relay.

| Option | Verdict |
|---|---|
| Wait in the lock's queue | It holds up the table's writers for as long as the reader runs. |
| Try until it succeeds | A reader that waits for this transaction is a deadlock that PostgreSQL cannot see. |
| Try for 2 s, and then fail the command on the publication | Chosen. One command fails, with its reason and no effect, in place of all the application's updates. |

**Test.** `TestPublicationOfABusyTableFailsNoUpdate`.
