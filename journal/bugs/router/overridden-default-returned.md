# An overridden default returned on the next backend

Found by a test of session state by a tester who had not written it, with the scripts `empty-setting-returns-to-configured-value` and `set-role-none-is-lost-on-primary`.

**Symptom.** With `app.scope = 'all'` in `postgresql.conf`, a session ran `SET app.scope = ''`, and had `all` again on its next backend. Release 4bb018a kept the empty value.
A session whose role had the default `role = owner` ran `SET ROLE NONE`, and its next write ran as `owner`.

**Cause.** The restoration treats an empty placeholder and the role `none` as the state of a new backend. It restored the first with `RESET` unless the role or the startup message had
a default, which overlooked the server's configuration. It never assigned the second.

**Fix.** `pool.hasDefault` also knows the configured custom parameters, whose names are now part of a pool's key, because a pool keeps its first client's grant.
`SET role = 'none'` runs on a new backend if the login has a default role. A default that appears after the login is still a known issue.

**Test.** `TestStateWithOneConnection`: `empty_value` and `role_none`.
