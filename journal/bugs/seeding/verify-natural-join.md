# verify reported a view with an outer NATURAL JOIN

An independent tester (a model) created a view with a `NATURAL LEFT JOIN` of tables without a common column. `verify` reported a difference, also after a seed.

**Cause.** The primary deparses the missing condition as `ON TRUE`. The store parses that to a constant, which it deparses as `ON (true)`.

**Fix.** `normalizeText` treats the two as equal outside literals and quoted names.

**Test.** `TestNormalizedTextAcceptsNaturalJoinWithoutCommonColumns`.

**Cost.** None known.
