# One lost file discarded an intact image

An independent tester (a model) removed a table's file from a store in memory. If apply opened it before the file guard did, or if it was the
second loss in one process, the replica deleted its image and seeded.

**Cause.** Only the guard's error caused a restore, and only once, since a second damage was taken to be in the image.

**Fix.** A missing file (58P01) causes a restore too. Only the fourth failure that names the same file causes a seed.
[Images are checked](damage-in-image.md), so the damage that one can still hold makes reads fail.

**Test.** `TestRepeatedLossOfAFileNeedsNoSeed`.

**Cost.** An image with a corrupt page is restored three times before the seed.
