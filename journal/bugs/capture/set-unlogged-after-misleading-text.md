# SET UNLOGGED failed after comments and constants that look like a command

**Found by** an independent test of the new search of a query's text: `set-unlogged-missed-by-new-lexer`.
Three statements that 4bb018a accepted failed with `cannot change table to unlogged because it is part of a publication`.

**Cause.** The text is split at each `ALTER` that precedes `TABLE` or a comment, and a command was read from at most two pieces. The lexer also assumed `standard_conforming_strings`.

**Fix.** A command is read up to the first piece with a semicolon, from at most 17 pieces. That bound keeps a text without semicolons from taking quadratic time.
A command with `\'` that does not match is read again with that sequence as a quote.

**Test.** `TestSetUnloggedIsFoundAfterMisleadingText`.
