# Replicas ignored a new host rule while `postgresql.conf` had a mistake

Found by an independent tester (a model): `host-rule-is-ignored-after-reload-with-invalid-postgresql-conf`. A role that the primary rejected read fresh data on every replica, without a time limit.

**Cause.** Replicas take the rules once for each `pg_conf_load_time()`. A reload that rejects the settings leaves that time, and still loads `pg_hba.conf`.

**Fix.** While `pg_file_settings` shows that a reload would be rejected, the version of an edited `pg_hba.conf` is part of that time.

**Test.** `TestHostRulesFollowAReloadThatRejectsTheSettings`.

**Cost.** In that state an edit applies on replicas before the reload. While an edit is unloaded, each check for role changes parses the configuration files.
