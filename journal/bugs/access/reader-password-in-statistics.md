# The reader's password showed in pg_stat_statements

**Found by** an independent tester (a model). A member of `pg_monitor` read the password of `slipstream_reader`, and with it every table.

**Cause.** The replica sent `ALTER ROLE ... PASSWORD` with a literal. `log_statement = ddl` would have logged it too.

**Fix.** The password is a parameter, and a `DO` block runs the statement in a transaction that is neither tracked nor logged. The store saves those statistics across
restarts, so the replica also resets its superuser's entries.

**Rejected.** Computing the verifier in Go: it needs an exact SASLprep, or some passwords stop working.

**Test.** `TestLoginsThatThePrimaryRefuses`.

**Cost.** The statistics of the replica's own statements start from zero at each start of the store.
