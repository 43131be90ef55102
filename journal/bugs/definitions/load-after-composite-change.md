# Every load with a composite type that was ever altered was copied

Found by an independent tester (a model), as a regression against 76adb19. After one `ALTER TYPE`, each `CREATE TABLE AS`, rewrite or refresh with that type made its table unreadable for a copy.

**Cause.** A load's rows can precede a concurrent change of the type although all its descriptions follow it. A replica cannot see that order,
so the [earlier fix](row-type-change-beside-new-user.md) trusted no load.

**Fix.** The WAL decoder can see it. A load's columns now include a digest of the attributes of their row types, and the decoder confirms only a load whose columns
are unchanged. A replica keeps the old rule for a load without a digest, as from an older relay. Rows of a table that was already described no longer fall under it,
because the change waits for their writer, or finds the overlap.

**Rejected.** Comparing transaction IDs: a snapshot does not tell which IDs were assigned before a commit.

**Tests.** `TestKnownNeedlessCopies`, which expected the copy. `nested_composite_during_load` and `composite_after_load` of `TestRowsDoNotPassTypeChanges` check that overlaps stay safe.

**Cost.** One optional field in the `load` entry. An enum with a label that was ever renamed still causes the copy, as in 76adb19.
