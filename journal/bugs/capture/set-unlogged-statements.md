# SET UNLOGGED failed on the primary

An independent tester (a model) ran `EXECUTE format('ALTER TABLE %I SET UNLOGGED', ...)` in a `DO` block, and it failed because the table was published.
The documents already admitted the same for a comment between the keywords, and for a caller of a `SECURITY DEFINER` function.

**Cause.** The trigger finds the table in the text of the running statements. It also matched the template, failed on the name `%I`, and its handler rolled back the right match.

**Fix.** A name that does not parse is skipped. The text is searched with and without comments. A running `SECURITY DEFINER` function of the table's owner counts as the owner.
Another tester (a model) added `ONLY (t)` and statements without spaces, and found that the first filter for comments matched any line that began with `expression`, which doubled a long migration's time.
A semicolon in a name or a literal split the statement, so the text is now also split with regard to quotes.

**Test.** `TestSetUnloggedSucceeds`.

**Cost.** More text can match falsely, which costs replicas a copy of that table.
