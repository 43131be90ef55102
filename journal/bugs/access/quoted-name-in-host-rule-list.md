# A quoted name in a pg_hba.conf list became a keyword

**Found by** an independent tester (a model). `host all "all",app ...` admitted every role on a replica, and only those two on the primary.

**Cause.** In the [pattern that finds quotes](host-rule-differences.md), the closing one was optional. PostgreSQL takes the longest match, so that quote opened the next string.

**Fix.** A string ends at a quote or at the end of the line.

**Test.** `TestLoginsThatThePrimaryRefuses`.

**Cost.** None.
