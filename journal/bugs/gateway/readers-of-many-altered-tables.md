# Idle readers delayed a migration once for each table

Found by an independent tester (a model). One transaction altered 250 tables, each of which another idle transaction had read. It took 3.3 s to apply, against 1.8 to 2.0 s without readers.

**Cause.** Readers share one grace time, but afterwards the monitor ended only the holders of the lock that apply was waiting for, once in each period of 10 ms.

**Fix.** When the grace time is over, the store compares the running schema changes with the committed descriptions. The monitor then ends the readers of all relations that are certain to be locked.
Ending the readers of every described relation would include those of a `GRANT` or `COMMENT`.

**Test.** `TestReadersOfAllAlteredTablesEndAfterOneGraceTime`.

**Cost.** One read of `pg_locks`, only if a reader has blocked apply. A reader of a later table can end before apply needs its lock.

**What remains.** `TRUNCATE`, a change of a policy or partition, and DDL that alternates with row changes still cost one period for each table that another reader holds.
