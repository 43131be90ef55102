# ADD COLUMN ended readers that only had the table's word

Found by an independent tester (a model). An older transaction got 40001 for `LIKE '%account%'`, a JSON literal, a query-log comment or an alias,
after a column was added to `account`. No release has this bug.

The gateway took a word for the table's row type after any colon, and before any percent sign or semicolon.

It now needs `::`, `%TYPE` or `%ROWTYPE`, an earlier `CAST` for `AS`, and a position between `DECLARE` and a `BEGIN` for the semicolon.
Literals and comments are still scanned, because dynamic SQL can run them.

Test: `TestTypeMarkNeedsThePositionOfAType`. Cost: none measured.
