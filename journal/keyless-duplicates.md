# Each delete of a keyless row sorted all its duplicates

**Found by** an independent tester (a model).

**Symptom.** An update of 500,000 keyless rows with 35 distinct values left the table unreadable for 13 s, and for 94 s under load.

**Cause.** Among identical rows a delete prefers an unlocked one, and then the newest. It compared and sorted all of them, so each step of the stream read the whole table.

**Fix.** It stops after 256 more candidates than it needs, and takes locked ones only if too few others exist. The preference for the newest only avoids lock conflicts, which the monitor resolves.
Tables with `xml` or `tsquery` keep the full sort, because there it also chooses between different values.

**Test.** `TestKeylessDeleteReadsFewIdenticalRows`.

**Cost.** One more fetch by address for each candidate. The update then left the table unreadable for 4.6 s.

**Open.** A step still passes the index entries of the rows that its transaction has deleted, which PostgreSQL cannot skip before the commit. That part remains quadratic.
