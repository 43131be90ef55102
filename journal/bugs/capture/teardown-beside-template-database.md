# teardown dropped the slot of a template database

**Found by** an independent tester (a model). `teardown` in one database dropped the physical slot of a running relay whose database had `IS_TEMPLATE`. The remains of an interrupted `DROP DATABASE` made it fail.

**Cause.** It looked for the owners of slots only in databases that are no templates, and in invalid ones too.

**Fix.** It reads every valid database that allows connections.

**Test.** `TestTeardownKeepsTheSlotsOfOtherDatabases`.

**Cost.** It connects to `template1` for a moment.
