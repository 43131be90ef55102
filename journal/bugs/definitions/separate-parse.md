# A separate Parse used stale definitions

Found by an independent tester (a model). With pgx's defaults, a read after a migration got `42703` or `42P01` under `max_staleness = 0`. After a change of a column's type it got no rows.

**Cause.** A Parse without its Bind ignored the demand, and the parameter types that it infers never change.

**Fix.** Parse and Describe wait for the demand. After a timeout they still run, but their errors become `72000`. If the definitions were outdated and have since changed, a Bind compares the
parameter types with a new analysis. A Parse that fails under a met demand is repeated once on the newest definitions, because a pgx batch prepares before it states `min_lsn`.

**Tests.** `TestSeparateParseMeetsTheDemand`, `TestFailedParseIsRepeatedOnTheNewestDefinitions`.

**Cost.** On a stale replica, a group of Parse messages takes `wait_timeout`. Under `max_staleness = 0` it takes a heartbeat. A failing Parse waits for one heartbeat, at most 1 s.
