# A connection was used before it was checked

**Symptoms.** `preflight` through PgBouncer left `search_path`, the timeouts and the isolation level of Slipstream on the application's pooled connections.
An existing relay installed its objects on a primary of an untested version, because only a new relay ran the preflight check. A new replica took the newest installed
PostgreSQL, so a store of 19 could answer differently from a primary of 18.

**Rule.** Every connection checks the version, and every session first checks that it is direct. `preflight` and `teardown` accept any version.

| Option against a pooler | Verdict |
|---|---|
| `SET LOCAL` everywhere | Slots, advisory locks and exported snapshots need a session anyway. |
| Startup parameters, which PgBouncer refuses | They hide the server's own values from the capture of settings, and `ignore_startup_parameters` defeats the check. |
| Compare the process ID of the cancellation key with `pg_backend_pid()` | Chosen: one round trip, and no state. It also refuses session pooling, which cannot be told apart, and any proxy that rewrites the key. |

A new store takes the primary's major version. If several are installed and the primary is unreachable, the replica waits: a guess would stay for the store's life.
No package of 19 was available, so the tests use a proxy that rewrites `server_version`, and a stand-in for `postgres --version`.
