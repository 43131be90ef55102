# A failed move at a clean stop deleted the only copy

**Found by** an independent tester (a model). With a damaged image and failing writes, a clean stop deleted the intact files in memory, and the replica seeded.

**Cause.** The [move to disk](../store/lost-image-files.md) and the removal ran one after the other, whatever the first returned.

**Fix.** The files stay if the move fails, as they do after a kill.

**Test.** `TestStopKeepsFilesThatCannotMoveToDisk`.

**Cost.** They are still deleted if the replica does not return within 2 minutes.
