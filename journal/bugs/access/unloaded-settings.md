# An edit that the primary had not loaded was followed

**Found by** an independent tester (a model), in [server-settings](../../decisions/access/server-settings.md). At the first set-up, or after a reload that no relay saw, replicas took a value
that was only in the primary's files.

**Cause.** Custom parameters, and those that Slipstream's role or database overrides, came from `pg_file_settings`, which reads the present files.

**Fix.** The files now only supply a custom parameter's name, and its value is the session's. An overridden parameter whose file is newer than the last reload is unknown,
so sessions that would get it are refused with the reason until the primary reloads.

**Test.** `TestSetupIgnoresUnloadedSettings`.

**What remains.** PostgreSQL cannot list custom parameters, so one whose line was deleted before the first set-up is missed; an overridden one then counts as its default.
Nor does it show its loaded `pg_hba.conf`: an unloaded edit of that file counts in the same two cases, as it would on a new standby.
