# A seed from a peer left a table empty for good

Found by the independent tests of 4bb018a: `seeds/seed-from-peer-leaves-rewritten-table-empty`.

**Symptom.** On pgoutput, a type change beside a seed from a peer left the table ready and empty. Nothing was logged.

**Cause.** A table whose file had the size 0 was not read. The only check was a second connection that should see the present catalog. On a peer it sees the last
published snapshot, which can precede a truncation that the peer's store has already committed.

**Fix.** A peer's table is always read, so the peer's own guard refuses the older snapshot. The seed is then repeated, in the end from the primary.

**Test.** `TestSeedDoesNotTakeAPeersUnpublishedTruncationForAnEmptyTable`.

**Cost.** One more `COPY` for each empty table of a peer.
