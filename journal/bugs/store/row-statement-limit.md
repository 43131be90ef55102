# The watchdog never ended a busy statement

Known from journal/decisions/testing/independent-check.md, and shown again by an independent tester (a model): a bad plan stalled all tables for
minutes, and `watchdog_resolutions` stayed 0.

**Cause.** A backend that uses the CPU counted as progress, whatever it completed.

**Fix.** While commits wait for one round trip of row statements, it may use 4 s of CPU time, and 0.1 s more for each MB. Then it is
cancelled, and apply resumes without the table of the running statement. That table catches up on a second engine, which has no limit.
It is copied only if the rows were pending changes of a decided commit. A backend that ignores the cancellation is abandoned after another second.

**Rejected.** `statement_timeout` counts lock waits and a busy machine. Copying the table would turn seconds of a costly index into
hours for a large table.

**Test.** `TestUnreadableTableWaitsOnlyForItsOwnWork`, with a trigger in the store that spins.

**Cost.** Apply restarts, so other running copies start again and other running catch-ups become copies. Shadow tables are exempt.
