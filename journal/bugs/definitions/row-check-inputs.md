# The check of generated columns' inputs matched too much and too little

**Found by** an independent tester (a model), in [that check](generated-values-and-libraries.md), with a primary of 15 and a store of 18.

**Symptoms.** Five inserts per second with the jsonb key `added`, which no expression read, kept a table unreadable. And `date_added`, or `\nadded` in jsonb, gave a wrong `tsvector`.

**Causes.** The pattern was matched against the whole column. Its word boundary was that of Go, but the text search parser also splits at an underscore and an escaped control character.

**Fix.** If each use of a JSON column is `->` or `->>` with a constant key, or `to_tsvector`, only those members or strings are matched. The boundaries include both cases.

**Tests.** `TestRowCheckIgnoresUnreadJSONMembers`, `TestJSONInputHasThePartsThatAnExpressionReads`, `TestGeneratedColumnsUnderOtherLibraries`.

**Cost.** With differing libraries, each such JSON value is parsed once more. It was not timed.

**Open.** A matching row with equal results, such as a date outside a zone's changed years, still costs a copy, and one during that copy restarts it.
A constant zone whose rules differ only in the 1970s still refuses its table: an expression can compute any date, so a check of its inputs' years would be unsound.
The check stays, because without it both are silently wrong for the rows that do differ.
