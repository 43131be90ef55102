# A label's rename lost an index that was built later

Found by an independent tester (a model). An index with `WHERE state = 'open'` was missing on replicas if that label was renamed before its background build.

**Cause.** The index's stored text kept the old label.

**Fix.** The store updates the text as it does for [other renames](index-text-after-rename.md).

**Test.** `TestStoredIndexTextFollowsARenamedLabel`.

**Cost.** One trial build on an empty table for each index that names the enum. The text of a statistics expression still keeps the old label.
