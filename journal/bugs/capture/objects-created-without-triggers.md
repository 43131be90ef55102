# A function, type or view without an event trigger caused a seed

An audit carried the definitions of new schemas and tables only, so any other new object was an unknown row.

**Fix.** It also describes the recently written functions, types and views. A replica that has one ignores that. A command that has used the object earlier still causes a seed.

**Cost.** Nothing on the primary shows whether a command has described such an object, so ordinary DDL is described twice. An audit therefore describes at most 100, and waits for no lock.

**Test.** `TestFunctionsTypesAndViewsCreatedWithoutTriggersCauseNoSeed`. Four of its kinds were expected failures before.
