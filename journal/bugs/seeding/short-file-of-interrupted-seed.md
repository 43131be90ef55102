# A resumed seed or clone kept a truncated file

Found by the independent tests of 4bb018a: `seeds/interrupted-seed-keeps-truncated-file`.

**Symptom.** A table had 2,046 of 20,000 rows for good.

**Cause.** The record of file sizes began when apply started, and took whatever it found as its baseline. A table that an interrupted seed had completed could be hours old by then.
A clone whose transfer was complete had the same gap.

**Fix.** The record of a copied table has the sizes of its heap, TOAST table and indexes. A resumed seed copies a short table again, and builds a short or unrecorded index again.
A complete clone records its sizes, and is fetched again, by its differing blocks, if a relation that outlasts recovery was short. The store's own record now precedes `seeded.json`.

**Rejected.** The file guard, run throughout a seed, counts growth as durable only after a checkpoint, which a seed rarely has. Counting the rows of all completed tables would read the whole store at each resumption.

**Test.** `TestResumedSeedReplacesShortFiles`, `TestCompleteCloneIsFetchedAgainAfterAFileIsTruncated`.

**Cost.** Store migration `451_copy_file_sizes`. An index whose build ended up to 4 s before a crash is built again.
