# A resumed seed from a peer duplicated a view's rows

Found by the independent tests of 4bb018a: `seeds/resumed-seed-from-peer-duplicates-view-rows`.

**Cause.** The recorded blocks were trusted while the peer's file and start time were the same. A peer that copies a view again after a concurrent refresh keeps the file,
and puts the rows into other blocks. The seeding replica's log, of the other source, had no change of the view.

**Fix.** The version of a peer's table includes the peer's generation of it, which each of its copies and catch-ups increases.

**Wrong guess.** The notes suspected that a peer's recovery moves rows when it undoes a partial commit. It only deletes early inserts, which no snapshot has shown.

**Test.** `TestResumedCopiesHaveThePrimarysRows/peer_copies_the_view_again`.
