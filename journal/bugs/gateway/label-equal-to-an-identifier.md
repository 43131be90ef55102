# A new enum label ended readers that had its word as an identifier

Found by an independent tester (a model), as a regression of [the check for new labels](new-label-on-old-snapshot.md). No release had it. `ADD VALUE 'email'` gave `40001` to `SELECT email FROM customer`.

**Cause.** The gateway looked for the label among all words of a query.

**Fix.** It marks the words in string constants, and looks only among those. From a dollar quote, a backslash in a constant, or a quote after a comment, it marks all words. For computed SQL all words count.

**Test.** `TestImplicitChangesEndReadersThatHaveNoNameOfTheObject`.

**Cost.** One more pass over the text of each parsed query. That was not measured.
