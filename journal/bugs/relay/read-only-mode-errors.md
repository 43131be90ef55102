# Two errors of the read-only mode differed from a standby's

**Found by** an independent tester (a model). `set_config('transaction_read_only', 'on', true)` gave `25001`, where a standby accepts it.
`pg_notify` gave `42501`, which a handler for `read_only_sql_transaction` did not catch.

**Cause.** The gateway refused each `set_config` of a transaction mode, whatever its value. `pg_notify` was revoked.

**Fix.** A true value of `transaction_read_only` passes. `pg_notify` is replaced by a function with a standby's error.

**Test.** `TestReadOnlyModeBehavesAsOnAStandby`.

**Cost.** None measured.
