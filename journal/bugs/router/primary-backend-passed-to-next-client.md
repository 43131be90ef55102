# A backend of the primary kept one client's state for the next

**Found by** the independent tests of 4bb018a: `seeded-generator-passes-to-next-client`, `new-session-ignores-read-only-default-of-role` and `login-trigger-setting-is-lost-on-primary`.
A design review added the local buffers, after which another client's `SET temp_buffers` ended its session.

**How it showed.** With a full pool, a client drew another one's seeded numbers, and a new session wrote although its role was read-only by default.
A login trigger set the tenant of a policy; the reads saw one tenant, and a `DELETE` removed the rows of both.

**Cause.** The router passed a backend on after `RESET ALL` and `DISCARD PLANS`. Those leave the random seed, placeholders, compiled functions, local buffers, libraries and the defaults of the backend's login.
It also reset a new backend, which undid the trigger.

**Fix.** A backend of the primary serves only the session that opened it ([decision](../../decisions/router/session-state.md)). With login triggers a new one is exported first,
and the session takes the settings of its first one that it has not changed itself. A restoration that fails on a used backend is tried once on a new one.

**Tests.** `TestStateOnPrimary` (exclusive backends, local buffers) and `TestBackendsStartFromTheLogin` (read-only default, login trigger).
