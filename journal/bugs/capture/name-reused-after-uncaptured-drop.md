# An object was lost if it reused the name of one that was dropped without capture

Found by an independent tester (a model).

**Symptom.** After `DISCARD TEMP` had removed a view, or after a drop under `event_triggers = off`, an object of the same name was created before the audit. It stayed missing, and a call resolved to another overload.

**Cause.** The store still had the old object. The new one failed on the name, or replaced the old one in place, which the audit then dropped.

**Fix.** Before a change assigns a name, the store drops the described holder of that name, with its dependents. An index is only renamed, because it can be the key of a table that still exists.
An audit that drops objects retries the partitions that could not be attached.

Comparing the stored signatures of functions was rejected: they are outdated after the rename of a type. The store resolves the new signature instead.

**Test.** `TestObjectsCreatedAfterUncapturedDrop`, `TestViewCreatedAfterEndOfTemporaryFunction`.

**Cost.** One more indexed query for each change that assigns a name. An object that an earlier release has lost returns when it is dropped and created again.
