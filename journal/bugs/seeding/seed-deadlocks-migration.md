# A seed made a migration the victim of a deadlock

**Found by** an independent tester (a model). A migration altered two tables with views while a replica seeded from the primary, and failed with 40P01.

**Cause.** Deparsing a view locks its tables. The seed described 100 relations in one subtransaction, and waited up to 10 s for one table while it held others. Its own deadlock check had passed when the cycle formed.
Policies and functions with a SQL-standard body were worse: their locks lasted until the end of the transaction.

**Fix.** `describe_batch` describes every class in a subtransaction that it rolls back, with a `lock_timeout` of 1 ms. After a timeout it polls for each object of the batch, and holds no lock between polls.
Describing one object at a time with the long timeout would not do, because one view can read both tables.

**Test.** All four cases of `TestSeedHoldsNoLockWhileItWaitsForAMigration` end in 40P01 without the fix.

**Cost.** The seed no longer keeps its position in a lock's queue. It fails and is repeated if a table is locked exclusively at every poll for 10 s.
