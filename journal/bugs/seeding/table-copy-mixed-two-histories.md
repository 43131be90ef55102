# A table copy mixed two histories

**Found by** the independent tests of 4bb018a: `table-copy-mixes-two-histories`.

**How it showed.** One fresh query joined a table of the former primary with one of its successor.

**Cause.** The copy compared its source only with its own hold, and then compared bare positions with those of apply, which was on another timeline. `verify`, sequence values and generated values compared nothing.

**Fix.** All four require the run that apply follows, from the primary and from the relays that they read. A copy's catch-up checks before each commit that apply is still on that run.

**Test.** `TestFormerPrimaryThatKeepsRunning`, `TestDiskCopyOfThePrimarySuppliesNoSequenceValues`.
