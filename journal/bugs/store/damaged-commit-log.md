# A truncated file of pg_xact lost committed rows

Found by an independent tester (a model). After a truncation of `pg_xact/0000`, the next checkpoint wrote only the last page. After a restart,
rows without hint bits counted as aborted: the replica served 1,000 of 1,040 rows as fresh.

The file guard knew only relation files, and the pages of `pg_xact` have no checksums.

The guard now requires every segment from the oldest `datfrozenxid` to the last checkpoint's next transaction ID, at its full size. It also records a checksum
of the statuses before that checkpoint's oldest active transaction, which are durable and final. A rule without a record, that no full page is zero,
would be wrong: the subtransactions of one open transaction can fill a page with zeros.

A second tester (a model) found that a shutdown checkpoint names no oldest transaction, so its statuses had no checksum. They are now final from the next start on,
unless a transaction was prepared (`TestFileGuardChecksTheStatusesOfAShutdownCheckpoint`). Damage to them before that start is still missed.

Tests: `TestFileGuardChecksTheCommitLog`, and `TestFileGuardAcceptsTruncationOfTheCommitLogByVacuum` against false reports.
Cost: each check runs one more query, and reads the changed segments and one other, of 256 KiB each. `sizes.json` has a new optional field.

Not covered: changed content at an unchanged size among the statuses since the last checkpoint that the guard has seen, and `pg_multixact`.

A report of a changed file after two crashes was correct: [PostgreSQL had lost a prepared transaction and found it again](future-two-phase-file.md).
