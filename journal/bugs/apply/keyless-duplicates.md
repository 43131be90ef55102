# Each delete of a keyless row sorted all its duplicates

**Found by** an independent tester (a model).

**Symptom.** An update of 500,000 keyless rows with 35 distinct values left the table unreadable for 13 s, and for 94 s under load.

**Cause.** Among identical rows a delete prefers an unlocked one, and then the newest. It compared and sorted all of them, so each step of the stream read the whole table.

**Fix.** It stops after 256 more candidates than it needs, and takes locked ones only if too few others exist. The preference for the newest only avoids lock conflicts, which the monitor resolves.
Tables with `xml` or `tsquery` keep the full sort, because there it also chooses between different values.

**Test.** `TestKeylessDeleteReadsFewIdenticalRows`.

**Cost.** One more fetch by address for each candidate. The update then left the table unreadable for 4.6 s.

**Second cause.** A step still passed the index entries of the rows that its transaction had deleted, which PostgreSQL cannot skip before the commit.

**Tried** on a plain server, with 2 million rows in 190 steps, which took 48 s. A lower bound on `ctid` as a filter took 50 s. One open cursor for each value took 2.2 s, but would make that session's DDL on the table fail.

**Second fix.** After 256 deletes of one value, a search also lists the addresses for half as many again. Later steps delete by address, compare each row, and search for those that they miss.
The same test covers it. An update of 1 million rows then left its table unreadable for 16 s instead of 37 s, in one run of both on three shared CPUs at a load average of 105.

**Its cost** is up to two more round trips for each step, and the memory of the addresses.

**Later.** It remained quadratic beyond 16,384 repeated values and for rows that a rolled-back transaction had deleted: see [the third fix](../../decisions/store/keyless-row-index.md#duplicates).
