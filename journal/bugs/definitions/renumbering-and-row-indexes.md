# The upgrade from bbbd2b3 made replicas seed

Found by the independent tests of 4bb018a: `operator/upgraded-replicas-seed-after-update-of-keyless-tables` and `operator/upgrade-seeds-for-array-of-builtin-regtypes`.

**Row indexes.** A keyless table's index hashes `record_send` of columns such as `citext`, and that format has the type's OID. The renumbering kept the index, so the first update of an
older row found nothing. At the second such table every replica seeded. These tables are now copied like the others that embed an OID. A store that 4bb018a has already
renumbered builds those indexes again in migration `452_renumbered_row_indexes`, which recognizes it by the transaction of its migration 310. Other stores skip that.

**`regtype[]` constants** were rejected as nested values, although their elements are plain OIDs. They are now mapped.

**Tests.** `TestRowIndexThatHashesATypeOIDFollowsTheRenumbering`, `TestTypesOfEarlierStoreAreRenumbered`.
