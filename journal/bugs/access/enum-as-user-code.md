# An index on an enum value prevented seeds without a superuser

**Found by** an independent tester (a model), in [owner-code-on-primary](owner-code-on-primary.md). Slipstream's role was no superuser, a large table's owner lacked
`TEMPORARY`, and an index had `WHERE status = 'open'`. Every seed failed, and blamed user-defined code.

**Cause.** `ownerSQL` counted each dependency on a user's type as code.

**Fix.** It exempts enums and their arrays. Domains over them and functions on them still count.

**Test.** `TestEnumIsNotUserCode`.

**Cost.** None known.
