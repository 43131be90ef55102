# The gateway misjudged whether max_staleness was stated

Found by an independent tester (a model). A function's demand of exactly `2s` was ignored, also under `default-staleness off`. Conversely, `set_config($1, $2, $3)` with a local value disabled that default for the whole session.

**Cause.** The backend's default was the text `2s`, so the gateway imitated the scoping rules for the assignments that it could see.

**Fix.** The default is `2s` followed by a space, which `SHOW` and `current_setting` omit. The backend's value alone now says whether it was stated, with savepoints too.

**Failed attempt.** That alone made a session's initialization function fail on a stale replica, so its demand was rolled back and the next read accepted any snapshot.
A sole call, or a `DO` block, that only makes session-level assignments now succeeds as `SET` does.

**Test.** `TestDefaultStalenessAppliesExactlyWhileNoneIsStated`.

**Cost.** `SHOW` inside a function returns the space.
