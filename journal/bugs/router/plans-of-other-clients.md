# Cached plans and compiled functions kept another client's values

**Found by** the independent tests of 4bb018a: `plan-keeps-other-clients-text-search-configuration`, `local-time-zone-with-computed-name-reaches-other-client`
and `function-keeps-types-of-other-clients-search-path`. The known issues admitted `IMMUTABLE` functions in C, and formats that a `BEGIN ATOMIC` body assigns.

**How it showed.** A function returned 5 for 500, because its `%ROWTYPE` was that of another tenant's table. Constants kept another client's time zone, `bytea_output` or text search configuration.

**Cause.** The router and the gateway each had a list of the parameters that can reach a plan, and a pattern for their assignment. Both were incomplete.
Neither covered a client that takes over plans and assigns a parameter afterwards. No discard compiles a PL/pgSQL function again.

**Fix.** Only the gateway decides, and it lists the harmless parameters. It discards the plans at a hand-over if any other one was assigned or a definition has changed,
and before the next query if a session assigns one while it has another session's plans. A function with a variable whose type's name exists in several schemas binds the connection to sessions with that `search_path` and role.
A connection that has compiled a user's type is closed at its first hand-over after DDL, because `%TYPE` keeps the old column's type.
See the [decision](../../decisions/router/session-state.md).

**Tests.** `TestBackendHandOver` (plans, hidden table, compiled functions, tenants), and the generator `cached plans`.
