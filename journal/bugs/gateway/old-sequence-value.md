# A sequence's value was below that of a visible row

**Found by** the independent tests of 4bb018a: `cached-plan-returns-old-sequence-value.sh`. Under `max_staleness = 0`, a function returned `last_value` 33 beside a row with ID 1001.
A developer (a model) found the second case while reading the code.

**Cause.** A copy of the values is valid only for the snapshots that precede it, but two things outlived that snapshot:

- A cached plan. Only planning evaluates a sequence's guard, so a later statement without a copy did not get `55000`.
- The recorded requests of a first query. Its repetition after a conflict had a newer snapshot and the earlier copy.

**Fix.** A copy gives the backend a plan epoch that no snapshot has, so its next block discards the plans. A repetition copies again.
`SELECT * FROM sequence` now counts as a read of it in a function's body too, so the script's query gets its answer instead of a refusal.

**Test.** `TestSequenceValueFollowsTheSnapshotOfEachRead`.

**Cost.** One `DISCARD PLANS` with its own round trip in the transaction after one that has read a sequence.
