# verify ignored casts and parentheses in definitions

The documents admitted it. `(a + b) * c` on the primary and `a + b * c` on a store counted as equal, and so did two different casts.

**Cause.** Deparsed text can change when a store parses it, so `verify` removed every cast and parenthesis.

**Fix.** It now undoes only the changes that parsing makes. To find them, 14,409 queries of PostgreSQL 18's regression tests (12,113 on version 14) were deparsed, parsed and deparsed again.
On each version 43 texts changed: the cast of an `ARRAY` constructor moves to its elements, a leading `AND` or `OR` is merged, a negated number is folded, and `ON TRUE` gets parentheses.
The negated numbers had been false reports. One text still differs, `ROW(ROW(1)) IN (SELECT ...)`, where PostgreSQL's own text changes the expression.

**Rejected.** Parsing the primary's text on the store during `verify`: that needs a writing transaction with users' types in the store's superuser session.

**Tests.** `TestNormalizedTextKeepsGroupingAndCasts` and `TestNormalizedTextSurvivesParsing`.

**Cost.** A change by parsing that those queries lack would be a false report.

**Rows that change during the run** still get their expected value from the log, and no comparison can avoid that. The primary has no snapshot at the store's position,
and a further comparison has an interval of its own. Such a change commits after the primary's snapshot, so `verify` does check every row that no commit after its start has replaced.
