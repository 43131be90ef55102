# Replacing a view with a quoted name ended unrelated readers

Found by an independent tester (a model). Replacing or dropping `"30d_revenue"`, or a name without ASCII letters, ended every transaction. `"Order Summary"` ended each one with `ORDER BY`.

**Cause.** A changed name counted as its first word, or as all words if it had none. Only [additions](scope-of-additions.md) used the more selective marks.

**Fix.** Changed names use marks too. A transaction keeps the marks of its earlier queries that name a definition, because a cursor can still call it.

**Test.** `TestQuotedAndNonASCIINames`.

**Cost.** None is known.

**What remains.** A name without an ASCII word counts for every statement with a character outside ASCII.
