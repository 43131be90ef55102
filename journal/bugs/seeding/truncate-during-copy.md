# A TRUNCATE restarted a table's copy

**Found by** an independent tester (a model).

**Symptom.** A table that was truncated more often than its copy took stayed unreadable.

**Cause.** The truncation ended the scan on the primary, and apply ignored it, like every change of a table that is not ready.

**Fix.** Apply makes the table empty and ready at the truncation, which invalidates the running copy.
It does not if the table is catching up, if the same transaction has requested the copy, or if the reason is a slow, rejected or oversized row or a changed type or definition:
the rows after the truncation could then be missing or fail again. After a seed or `resync` it takes [a second truncation](truncate-after-replaced-reason.md).

**Test.** `TestTruncateEndsACopy`.

**Cost.** One query for each truncation of a table that is not ready. Other tables of the same copy can start again once.

A rename or an added column restarted a copy until a [later fix](compatible-changes-during-copy.md).
