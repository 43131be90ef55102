# A label's rename caused a seed beside a type with a longer name

**Found by** an independent tester (a model). A label of `e` was renamed while other DDL gave a column a default of `e2`. Replicas seeded.

**Cause.** The search for constants of a type matched its name as a prefix.

**Fix.** The name has to end there.

**Test.** `TestConstantOfATypeWithALongerNameIsNoUse`.

**Cost.** None.
