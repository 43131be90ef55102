# A background index build lost an extension's operators

**Found by** the differential test, in seeds 10075 and 10160, which 76adb19 left open. A replica lacked an index whose expression or predicate had `NULLIF`, `IS DISTINCT FROM`
or a simple `CASE` on `citext` or `ltree`. `status` named it, and no answer was wrong.

**Cause.** Deparsed text cannot name those operators, so the parser needs their schema in the search path. Apply sets it, but the background build did not, on purpose:
apply could create a user's overload in that schema between the check for users' code and the build. The index was therefore lost only on a table that was too large for a build inside apply.

**Fix.** The build sets that search path, and registers as the builds of function indexes do. A commit that can change a name's resolution ends those builds first, which closes the race.

**Wrong guess.** Seed 10160 moves the extension to another schema, which is irrelevant.

**Test.** `TestBackgroundIndexFindsOperatorsThatItsTextCannotName` lacks all three indexes without the fix.

**Cost.** Such a build starts again after DDL on a function, operator, type or schema.
