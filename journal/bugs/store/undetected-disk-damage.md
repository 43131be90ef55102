# Why a damaged disk can give wrong answers until it is detected

This is a documented limit, which was examined again after independent testers (models) had found two kinds of damage that were never detected.
Those are fixed: see [pg_xact](damaged-commit-log.md) and [pg_twophase](../apply/lost-prepared-transaction.md).

The delay cannot be removed from outside an unmodified server. A backend takes a relation's size from the file, and accepts a page of zeros before it
tests the checksum, because relations are extended with such pages. It reports neither, so its output equals that for a table with fewer rows. The alternatives:

- A check before each query misses damage between the check and the backend's read.
- A check after each query has to withhold the result, and to read every page that the query can have read. It still misses a device that returns zeros once,
  and a buffer that was filled from a page which the server has since written again.
- inotify reports no damage below the file system, does not name the writer, and is asynchronous too.

Only the reader of the bytes can verify them. That takes a modified server, or a layer below it that has checksums of its own, such as ZFS, Btrfs or dm-integrity.
This is an argument from the server's read path. None of the alternatives was built.

`TestKnownIssueZeroedPageIsReadAsEmpty` shows the remaining window.

## The same as a physical standby

The window before detection was listed as a wrong answer. A physical standby with data checksums returns the same rows for a zeroed page and for a truncated file, and never detects either.
So `TestDamagedFileIsReadAsOnAStandby` replaced the expected failure: it damages a real standby and a guarded server alike, compares their rows, and then expects the guard to report the damage.
