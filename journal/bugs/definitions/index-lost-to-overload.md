# An index with an extension's operator was lost to an overload

**Found by** an independent tester (a model), as a regression of [the fix for background builds](background-index-operators.md).

**Symptom.** A replica lacked an index that had an operator of `citext` and a built-in function, if the extension's schema had a closer overload of that function. `status` named the index.

**Cause.** Any operator outside `pg_catalog` put its schema into the search path, even if the text qualified every call. The test showed that builds inside apply had the same defect.

**Fix.** An index keeps the fixed search path if its text has as many qualified operators as its bindings count calls (`listUnnamedOperators`).

**Ruled out.** Trying the fixed search path first: `NULLIF` on `citext` then parses with the operator of `text`, so only a finished build would show the mistake.

**Test.** `TestIndexThatNamesItsOperatorsIgnoresOverloads`.

**Cost.** None was measured.

**Remains.** An index that needs the search path for `NULLIF` or the like can still lose a built-in function to an overload.
