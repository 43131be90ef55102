# A small table waited for the copies of large ones

**Found by** the author of the [previous fix](catch-up-behind-copy.md), by reading.

**Cause.** Only two copies ran at once. Each took all waiting tables, and they became ready together.

**Fix.** If several tables wait, the replica reads their sizes on the primary, and those up to 64 MiB get a copy of their own. While two copies run, a third one takes only such tables.
A table under an exclusive lock counts as large, and so does every table if the primary does not answer within 2 s.

**Rejected.** `relpages` needs no lock, but is 0 for a table that has just been loaded.

**Test.** `TestLongCopiesNeitherDelayASmallOneNorRestart`.

**Cost.** The store reserves connections for one more engine.

**Open.** A third large copy or a third catch-up still waits, and so does any copy while four scans read the primary.
A rename or column change still restarts its table's copy. The scan holds no lock between two ranges, so that it blocks no migration, and PostgreSQL reads an old snapshot
with the new definition. Surviving that needs a catch-up that applies DDL, which was not attempted.
