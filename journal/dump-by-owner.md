# The database's owner cannot dump the whole primary

**Found by** an independent tester (a model). After set-up, `pg_dump` by an ordinary role fails with `permission denied for schema slipstream`. This is not fixed.

**Cause.** `pg_dump` locks and reads every table, and set-up grants nothing on its own.

**Designs that were rejected, none of them built.** `SELECT` for `pg_database_owner` would reveal the rules of `pg_hba.conf` in `slipstream.server_configuration`.
Column privileges do not allow `LOCK TABLE`, and `pg_dump` fails under row security. The rules must be stored, because PostgreSQL shows the file and not what it has loaded.
They could move to a relation that `pg_dump` does not read, such as a materialized view or a table in `information_schema`, but repairs, restores, `teardown` and the
relays of the previous release would all have to cope with it.

**Way around it.** `pg_read_all_data`, or `--exclude-schema=slipstream`.

**Test.** `TestOwnerDumpsDatabaseAfterSetup` shows the failure and both ways around it.
