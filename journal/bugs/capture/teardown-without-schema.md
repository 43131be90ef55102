# Teardown left the publication

An independent tester (a model) dropped the schema `slipstream` and then ran `teardown`. It exited with 0 and left the publication, so a table that later lost its key rejected updates.

**Cause.** Only the schema's objects showed that a publication of that name was Slipstream's and not the user's.

**Fix.** The full set of staging publications shows it too. Dropping the publication unconditionally was rejected, because it can be the user's.

**Test.** `TestTeardownRemovesPublicationsWithoutTheSchema`.

An independent tester (a model) then saw that such a teardown printed that the database held nothing. Its report now has a field for the publications (`TestTeardownReportsPublicationsWithoutTheSchema`).

**Cost.** None.
