# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. The entries describe the
code when the decision was made, and many timings come from a busy machine. [docs/](../README.md#documentation) describes the present.

| Area | Entry |
|---|---|
| Start | [The measurements that the design started from](starting-measurements.md) |
| Sources | [The assembler's subtransaction state](assembler.md) |
| | [Reading pgoutput so that the walsender's writes coalesce](pgoutput-reader.md) |
| | [Where pgoutput's stream cannot be taken at its word](pgoutput-corrections.md) |
| | [The WAL decoder replays the catalogs instead of receiving layouts](wal-catalog-replay.md) |
| | [Speed and restart of the WAL decoder](wal-decoder-speed.md) |
| Relay | [Change log: serve from memory, index by headers, replay in turns](change-log.md) |
| | [Relay protocol: failover without flapping, and what counts as final](relay-failover.md) |
| | [Heartbeats on a schedule](heartbeat-schedule.md) |
| | [A heartbeat proves that capture was intact](fail-closed.md) |
| Apply | [Coordination between the leader and the workers](apply-coordination.md) |
| | [Applying a batch on several connections without a flush](batch-lanes.md) |
| | [The floor of the lag, and the CPU time per change](lag-floor.md) |
| | [Keeping open streams across a change of log](relay-failover-streams.md) |
| | [Restarting a relay late in a large transaction](relay-restart.md) |
| | [Switchovers without a seed, and a long transaction after a restart](switchover.md) |
| | [The store's checkpoints: lag against recovery time](store-checkpoints.md) |
| | [A hung backend of the store](hung-backend.md) |
| | [Hangs outside apply, and stalls that are none](whole-life-watchdog.md) |
| | [Rows above 1 GiB](oversized-rows.md) |
| | [Stream apply: no transaction loses its parallel work](stream-apply.md) |
| | [Cutting off a committed stream that is far behind](stream-cutoff.md) |
| | [Shadow tables, and tables that catch up alone](shadow-tables.md) |
| | [Dividing work by measured cost, and many medium transactions](measured-weights.md) |
| | [Values of 1 to 200 MB](large-values.md) |
| | [Segments: keeping a stream's work across a crash of the store](stream-segments.md) |
| | [Running the store when the node runs as root](running-postgres-as-root.md) |
| | [Detecting truncated files and zeroed pages](store-file-sizes.md) |
| Schema | [Capturing schema changes](schema-capture.md) |
| | [Representing the schema on the store](schema-on-the-store.md) |
| | [Casts, and objects whose absence changes a query](schema-casts.md) |
| | [Objects in `pg_catalog`, and edited built-in objects](schema-system-objects.md) |
| | [A definition's text does not fix its meaning](bindings.md) |
| | [What a store takes from an extension](extensions.md) |
| | [Generated columns, xml, domain constraints, and what verify compares](values-and-verify.md) |
| | [Commands that event triggers see too late](schema-concurrent-commands.md) |
| | [Concurrent DDL: old snapshots and deadlocks](concurrent-ddl.md) |
| | [The last deadlocks of schema capture](capture-deadlocks.md) |
| | [Index entries that fit only on the primary](oversized-index-entries.md) |
| | [Direct writes to the primary's catalogs](catalog-audit.md) |
| | [Role changes in commit order](role-capture.md) |
| | [Showing foreign keys](foreign-keys.md) |
| | [Migrations in a schema of 10,000 tables](large-schemas.md) |
| | [Materialized views](materialized-views.md) |
| | [Indexes on user-defined functions, and planner statistics](function-indexes.md) |
| Copies | [Seeding and table copies](seeding.md) |
| | [A table's snapshot without a slot](copy-snapshot.md) |
| | [A lost disk beside a long transaction](lost-disk.md) |
| | [Comparing a replica with the primary at one position](verify.md) |
| Reads | [Exporting up to 200 snapshots a second](snapshot-exporters.md) |
| | [Keeping client SQL on the published snapshot](gateway-transactions.md) |
| | [A standby's answers for times, transaction IDs and lag](standby-answers.md) |
| | [Ending only the readers that a schema change affects](scoped-barriers.md) |
| | [`min_lsn` after a failover](min-lsn-after-failover.md) |
| | [The primary's server settings](server-settings.md) |
| | [Host rules, and members of a superuser](access-rules.md) |
| | [The gateway's cost per query](gateway-speed.md) |
| Testing | [The benchmark's workload and lag measurement](benchmark-workload.md) |
| | [Comparing replicas with a physical standby](differential-test.md) |
| | [Fault testing](fault-testing.md) |
| | [Separate machines: 12 and 100 replicas, and a second fault campaign](separate-machines.md) |
| | [Power loss with early inserts](power-loss.md) |
| | [Faults under the full load](faults-under-load.md) |
| | [Repeated runs under CPU contention, and a review of the newest code](soak-tests.md) |
| | [The gateway tests' time, and the delay of a revocation](gateway-test-time.md) |
| Performance | [The baseline](baseline.md) |
| | [The store's cost per row](store-row-cost.md) |
| | [More data than memory](cold-data.md) |
| | [When the store vacuums](store-vacuum.md) |
| | [Twelve replicas on one machine](twelve-replicas.md) |
| | [A store in memory, made durable by a base image and the change log](store-in-memory.md) |
| | [Readers take CPU time from apply](reader-priority.md) |
| | [Workloads that the code was not tuned to](untuned-workloads.md) |
| | [Measuring any job](benchmark-jobs.md) |
| | [Whether pinning stays the default](gateway-pinning.md) |
