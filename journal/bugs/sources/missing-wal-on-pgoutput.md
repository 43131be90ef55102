# A pgoutput relay retried for good if its slot's WAL was missing

**Found by** an independent tester (a model).

**Symptom.** After `pg_archivecleanup` on `pg_wal`, the relay reported `requested WAL segment has already been removed` without end. Replicas stayed stale, and the slot retained all new WAL.

**Cause.** The source relied on `wal_status = 'lost'`, but PostgreSQL does not check the files of a slot that it shows as `reserved`.

**Fix.** SQLSTATE 58P01 with the same message at the same position, three times in a row, is a gap. A missing library is not.

**Test.** `TestRelayStartsANewLogIfItsWALIsMissing`.

**Cost.** Replicas that no other relay covers seed, as with the WAL decoder. An operator has no time to put the segment back.
