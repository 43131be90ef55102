# verify passed on differing definitions

An independent tester (a model) changed six definitions on a store so that queries gave other answers, and `verify` exited with 0 each time.

**Cause.** It read no virtual column's expression, argument default, aggregate function, dictionary option or domain constraint. It also removed spaces inside string literals.

**Fix.** It compares those, and collations. A domain constraint is first taken out of the store's wrapper.

**Test.** `TestVerifyComparesDetailsOfDefinitions`.

**Cost.** A larger catalog query on both servers.

**What remains.** Casts and parentheses are still ignored, because parsing deparsed text again adds some. Comparing them needs the primary's text parsed on the store, which was not built.
`TestNormalizedTextKeepsGroupingAndCasts` shows it.
