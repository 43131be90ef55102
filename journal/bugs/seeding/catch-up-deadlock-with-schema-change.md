# A schema change deadlocked with its table's catch-up

Found by an independent tester (a model). `ADD COLUMN` just after a commit with postponed rows sometimes stalled all tables for 5 to 9 s.

**Cause.** One session of the catch-up had prepared its transaction. The main engine waited for that lock, and the catch-up's other sessions waited behind the main engine.
PostgreSQL sees no cycle through a prepared transaction, so only the watchdog ended it.

**Fix.** The catch-up's lock monitor recognizes that cycle after 200 ms, and fails the catch-up, which rolls back its prepared transactions.

**Test.** `TestAuxiliaryStoreDetectsADeadlockWithASchemaChange`. In 403 rounds of the tester's script the cycle was detected 3 times, and the watchdog never acted.

**Cost.** The table is still copied, as after the watchdog's action. A catch-up reads `pg_locks` while a session waits for a prepared transaction.
