# A store of an older major version than the primary served wrong values

Found by an independent tester (a model). A replica on PostgreSQL 15 followed a primary on 18, and showed an infinite interval as 178 million years. `status` and `verify` reported nothing.

**Cause.** The documents required the primary's version or a newer one, and nothing checked it.

**Fix.** The database's description has the primary's major version, so peers pass it on. A seed, a start and each schema change fail if any description is newer than the store, with
the version to install. A running replica seeds, and so stops serving, when an upgraded relay first sends that description.

**Test.** `TestStoreOfOlderMajorVersionIsRefused`.

**Cost.** Such a replica no longer works at all, even if it has no affected value.
