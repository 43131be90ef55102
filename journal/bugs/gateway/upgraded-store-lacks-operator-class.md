# After an upgrade, a handler still hid a default operator class

**Found by** the independent test of [the earlier fix](handler-hides-unreplicated-kinds.md), with a store that 4bb018a had seeded.

**Symptom.** A function with `WHEN OTHERS` that groups `point` by a user's default class returned its fallback, also after all nodes had been upgraded.

**Cause.** Only a seed or DDL described a class, and 4bb018a had omitted this kind. So the store had no placeholder.

**Fix.** The database's description lists the OIDs of the described classes. A store requests those that it lacks, as it does other incomplete descriptions.
Refusing every handler while a class is missing would have hit each database with a class that is not a default one.

**Limit.** The earlier answer lasts until a relay has been upgraded and the request has been answered.

**Test.** `TestOperatorClassThatAnEarlierSeedOmittedIsDescribed`.
