# Verify reported a view with a padded ROW constructor

**Found by** an independent tester (a model), with `ROW(id)::leg` in a view, `ADD ATTRIBUTE`, and then a seed.

**Symptom.** `verify` failed on a correct replica, and advised the seed that had caused the difference.

**Cause.** The primary deparses the added attribute as an untyped `NULL`. The store parses that text, and deparses `NULL::integer`.

**Fix.** The comparison ignores the casts of nulls that are fields of a `ROW` constructor.

**Cost.** It misses a difference in only such a cast.

**Test.** `TestNormalizedTextSurvivesParsing`.
