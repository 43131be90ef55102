# An index was built with an outdated plan of its function

Found by an independent tester (a model). After a text search configuration was replaced under its name, an index on a PL/pgSQL function that names it found no rows on replicas.

**Cause.** The store built the index again, but apply's sessions had cached the function's plan, with the old configuration as a constant.

**Fix.** The check that precedes each build invalidates all cached plans if the index calls such a function. Doing that when an index is discarded would miss one that is dropped before the change and created after it.

**Test.** `TestIndexIsNotBuiltWithACachedPlan`.

**Cost.** Every session plans its statements again once for each such build.
