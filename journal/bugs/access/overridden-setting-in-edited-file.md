# A comment in postgresql.conf made replicas refuse logins

**Found by** an independent tester (a model), as a regression of [unloaded-settings](unloaded-settings.md). Slipstream's role had its own `timezone`, and the file had an
unloaded edit at set-up. Every login got `22023`.

**Cause.** A session that overrides a parameter has lost the server's value, and an edited file does not show it either.

**Fix** (`internal/primary/loadedsettings.go`). A physical replication connection gets no settings of a role or a database, and accepts `SHOW`. Once for each reload, a relay reads the
uncertain values there. That also corrects an overridden parameter whose line was deleted without a reload, and serves a role that may not read `pg_file_settings`.

**Test.** `TestOverriddenSettingsAreReadDespiteUnloadedEdits`.

**Cost.** One short query in each poll, and one WAL sender for a moment if a value is uncertain.

**What remains.** If `pg_hba.conf` admits no physical replication connection, the refusal stays until the primary reloads.

**No fix exists** for an unloaded `pg_hba.conf`, or for a custom parameter whose line was deleted before any relay saw it. The loaded rules are a list in the server's memory
that no function or view exposes: `pg_hba_file_rules` parses the file again. Logins from the relay's own address cannot reveal the rules for other addresses.
A custom parameter can be read only by its name, which is then stored nowhere. A physical standby that is created at that moment copies the same files, and follows them too.
An experiment on PostgreSQL 18 confirmed that: after an unloaded `reject` line and `pg_basebackup`, the primary admitted the role and the standby rejected it.
