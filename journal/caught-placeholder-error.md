# An exception handler hid the errors of placeholders and of file functions

**Found by** an independent tester (a model). Under `WHEN OTHERS`, a function returned its fallback if it called an unreplicated function, or read a file as a superuser of the primary.
So it did for an unreplicated operator, aggregate, cast or domain check.

**Cause.** These errors came without the notice of a [refusal](caught-guard-error.md). Placeholders used a plain `RAISE`, and the file functions a missing privilege.

**Fix.** Placeholders call `slipstream.refuse`, and a migration rewrites the existing ones. The file functions are replaced by refusals that have the primary's privileges.
A role that the primary denies still gets PostgreSQL's own error, which it can catch.

**Test.** `TestHandlerCannotHideAPlaceholder`, `TestHandlerCannotHideARefusedFile`.

**Cost.** One store migration.
