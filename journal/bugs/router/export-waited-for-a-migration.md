# A migration ended sessions that had written other tables

**Found by** the independent tests of 4bb018a: `migration-ends-session-that-wrote-another-table`.

**How it showed.** A read waited 10 s, and its session ended with "lost its state on the primary".

**Cause.** The router read definitions with `pg_get_function_sqlbody` and `pg_get_ruledef`, which lock the tables that they name.

**Fix.** It reads the stored trees as text, and takes the edges between definitions from `pg_depend`.

**Tests.** `TestStateOnPrimary` (locked definitions) and `FuzzSessionEffects`.
