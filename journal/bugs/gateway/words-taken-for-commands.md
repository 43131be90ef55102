# A word in a comment prevented the repetition of a query

Found by an independent tester (a model), as a regression of `lasting-effects.md`. A function with `-- prepare the report` or a column `close` got `40001` or `72000`, and an unrelated `WITH HOLD` cursor was closed.

**Cause.** Any occurrence of the five words counted as the command.

**Fix.** `statement.FindCommands` counts only a word that starts a statement. One in a string constant counts only if the query can compute SQL.

**Limit.** Every word still counts in the Bind parameters of computed SQL, in other procedural languages, and in strings with backslashes. A function that fetches from a cursor of its own still counts as moving the held ones.

**Tests.** `TestWordThatIsNoCommandAllowsRepetition`, `TestFindCommands`.

**Cost.** A statement with one of the words is scanned twice.
