# A domain's constraint ran without a snapshot or verification

Found by an independent tester (a model). `SELECT set_config('a.b', $1, false)` with a domain as the parameter's type ran the domain's function in a staging block. On PostgreSQL 15 its write was committed.

**Cause.** A statement was classified by its text alone. A relative had the same effect: `'x'::text` finds a user's domain `text` if `pg_catalog` is last in the search path.

**Fix.** A parameter type that is not built in makes any statement a query with effects. The rewritten text of a setting qualifies its types.

**Test.** `TestTypeInASettingRunsOnAPublishedSnapshot`.

**Cost.** A query whose Parse names such a type, for example an enum, is verified and committed, as one that calls a function is.
