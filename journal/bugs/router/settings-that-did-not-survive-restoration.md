# Settings changed, or ended their session, on another connection

**Found by** the independent tests of 4bb018a: `reset-extension-setting-ends-session`, `local-extension-setting-ends-session-at-next-write`, `real-setting-is-rounded-when-session-moves`
and `search-path-ends-session-if-set-config-is-revoked`.

| Symptom | Cause | Fix |
|---|---|---|
| `22023` after `SET LOCAL hnsw.ef_search` | Without the library the parameter is a placeholder, whose reset value is empty. That was assigned where the library was loaded. | An empty placeholder is restored with `RESET`, unless its login gives it a default. |
| A similarity threshold changed | PostgreSQL prints six digits of a real. | The export keeps the assigned text if that prints alike. An extension's value with six digits and no such text pins the session. |
| `42501` for `search_path` | Lists were restored with `set_config`. | `SET` with quoted elements, if that prints the same list. Only `set_config` can have made another form. |

A function that assigns 0.30000001 is still taken to have assigned 0.3: no function of PostgreSQL returns more digits.

**Tests.** `TestBackendHandOver` (settings, revoked set_config) and `TestStateOnPrimary` (settings, hidden state).

## A new role was missing on a lagging replica

A later test, `set-role-ends-session-that-moves-to-lagging-replica`, showed that `SET ROLE` reads the catalog without advancing the session's position, so the next replica did not wait for the role, and the session ended.
The export after an assignment that names a role or a text search configuration now reports the published position. Test: `TestSessionStateFollowsTheClient` (new role).
