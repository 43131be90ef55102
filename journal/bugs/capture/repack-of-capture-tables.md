# pg_repack of a whole database caused a seed

**Found by** an independent tester (a model). Without `--table` or `--schema`, `pg_repack` also repacks Slipstream's tables, and every replica seeded again.

**Cause.** Its temporary row trigger counted as an alteration of set-up's objects.

**Fix.** An `AFTER` trigger named `repack_trigger` is ignored. It is disabled on `heartbeat` and `schema_change`, whose rows only carry messages: by reading, its log row would turn each heartbeat into an ordinary commit.

**Rejected.** `pg_repack` skips tables without a key, but `schema_change` would then need `REPLICA IDENTITY FULL`, and log each payload twice.

**Test.** `TestTriggerOfRepackInterruptsNoCapture` imitates the trigger. The tester's script passed with Debian's `pg_repack` on PostgreSQL 15, on both sources.

**Cost.** None is known. Relays of the previous release still see an alteration.
