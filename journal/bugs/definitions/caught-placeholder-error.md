# An exception handler hid the errors of placeholders and of file functions

**Found by** an independent tester (a model). Under `WHEN OTHERS`, a function returned its fallback if it called an unreplicated function, or read a file as a superuser of the primary.
So it did for an unreplicated operator, aggregate, cast or domain check.

**Cause.** These errors came without the notice of a [refusal](../gateway/caught-guard-error.md). Placeholders used a plain `RAISE`, and the file functions a missing privilege.

**Fix.** Placeholders call `slipstream.refuse`, and a migration rewrites the existing ones. The file functions are replaced by refusals that have the primary's privileges.
A role that the primary denies still gets PostgreSQL's own error, which it can catch.

A denied function of an extension, and a placeholder with an `"any"` argument, can send no notice. Beside a handler, the gateway looks for them in the trace.
A function whose argument type is missing has no placeholder and leaves no trace. Beside a handler, its name is refused unless it has a working overload.

**Test.** `TestHandlerCannotHideAPlaceholder`, `TestHandlerCannotHideARefusedFile`, `TestHandlerCannotHideAnUnavailableMember`.

**Cost.** One store migration. The name of a missing function is refused even in a branch that does not run.

**Open.** A handler still hides a missing type, as the last test shows: refusing its name would refuse columns such as `geometry`. By reading, it also hides a missing collation or text search object,
an operator of a missing type or of a denied function, a redefined built-in function, and what else only a real superuser may do.
