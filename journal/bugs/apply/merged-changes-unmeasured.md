# Changes that merged into another kind kept every batch small

**Found by** an independent tester (a model). No release has it.

**Symptom.** A backlog of 4,000 commits that insert rows and update the same ones took 4,538 transactions of the store, against 68 in the previous release.

**Cause.** A batch has at most 320 changes whose cost is unknown. The updates merged into the inserts, so the store never measured one.

**Fix.** A kind of change that a batch has merged without an operation of that kind no longer counts as unmeasured. Its first real measurement counts fully.

**Test.** `TestChangesThatMergeAwayNeedNoMeasurement`.

**Cost.** A second pass over a batch with unmeasured changes. The first batch with real updates of such a table can be large, and only the limit of CPU time bounds it.
