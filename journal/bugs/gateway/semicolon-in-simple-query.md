# A semicolon in a comment changed a result

**Found by** an independent tester (a model). `FETCH` from a binary cursor returned text, and `EXPLAIN (GENERIC_PLAN)` failed, if a comment or string had a semicolon.

**Cause.** Such a statement goes through Parse and Bind, so that the store refuses a second statement that the gateway's scanner has missed. A Bind sets the format and needs arguments.

**Fix.** These two commands are sent as simple queries if they have only ASCII characters and no backslash, for which no setting changes where a string ends.

**Test.** `TestSemicolonKeepsTheFormatOfABinaryCursor`.

**Cost.** None. The difference remains for such a command with both a semicolon and one of those characters.
