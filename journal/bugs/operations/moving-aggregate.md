# Aggregates lost their moving-aggregate mode

Found by an independent tester (a model).

**Symptom.** A window with a moving start gave other floating-point sums than on the primary.

**Cause.** The deparsed `CREATE AGGREGATE` left out `MSFUNC` and its companions, as if they affected only speed.

**Fix.** They are deparsed. An upgraded replica asks the primary again for each aggregate whose stored text predates this.

**Test.** `TestAggregateDefinitions`, `TestUpgradeRepairsIncompleteDefinitions`.

**Cost.** Until a relay is upgraded, such a replica repeats that request every 10 s.
