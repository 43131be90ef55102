# A tsquery constant was regrouped

**Found by** an independent tester (a model). A view and a generated column compared with `'a & (b & c)'::tsquery`. The primary answered `t|1`, and a replica `f|0`.
The rows that precede a column with such a default also had another value.

**Cause.** Definitions and `attmissingval` travel as text. The output function omits those parentheses, and the store parses `(a & b) & c`.

**Fix.** `format_tsquery` prints a value with its parentheses, from a constant's bytes or from the binary format of `attmissingval`. That covers partition keys and bounds too.
A hash of a definition's constants is one of its bindings, so a store refuses what could not be restored: such a value in an array or a row, or two that print alike.
A table is copied if it gets a column whose default has one in an array or a row.

**Other types.** A developer (a model) compared 24 constants of other types in views. Six differed: `seg`, `issn`, `box2d`, `box3d` and `spheroid`, whose text omits digits, and `-NaN`.
The first five now have a hash as well, so an object is refused if, and only if, such a constant has changed.

**Still open.** Those five inside an array or a row, whose padding bytes are not initialized, and the sign of a `NaN`, which only the binary format shows. No fix was tried.

**Rejected.** Copying the table for each such default: `TestRowsAreFoundWhateverTheirTypes` adds one, and expects no copy.

**Regression.** An independent tester (a model) upgraded a store that had such a generated column, and renamed the column. The new description had the hash, the store kept its regrouped expression, and the table was refused.
A replica that seeded from that store also refused a partitioned table or an index that had been described again. A store now leaves out a hash that the earlier description of the same expression lacked.
`TestTableWithARegroupedConstantOfAnEarlierReleaseSurvivesDDL` failed without that. The expression stays regrouped until a seed from the primary.

**Tests.** `TestTSQueryConstantsKeepTheirGrouping`, `TestRandomTSQueriesAsConstantsAndMissingValues`, `TestInexactMissingTSQueryCopiesItsTable` and
`TestConstantIsRefusedOnlyIfItsTextIsRounded`. `TestKnownIssueConstantsWithInexactText` is expected to fail. PostGIS's types were checked once, outside the test suite.

**Cost.** Each described tree is searched a few more times, which was not timed. An object that a store already has keeps its text until it is replaced on the primary.
