# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. The entries describe the
code when the decision was made, and many timings come from a busy machine. [docs/](../README.md#documentation) describes the present.

| Area | Entry |
|---|---|
| Starting point | [The measurements that the design started from](starting-measurements.md) |
| | [The baseline](baseline.md) |
| Sources | [The assembler's subtransaction state](assembler.md) |
| | [Reading pgoutput so that the walsender's writes coalesce](pgoutput-reader.md) |
| | [Where pgoutput's stream cannot be taken at its word](pgoutput-corrections.md) |
| | [The WAL decoder replays the catalogs instead of receiving layouts](wal-catalog-replay.md) |
| | [Speed and restart of the WAL decoder](wal-decoder-speed.md) |
| Relay and failover | [Change log: serve from memory, index by headers, replay in turns](change-log.md) |
| | [Heartbeats on a schedule](heartbeat-schedule.md) |
| | [Relay protocol: failover without flapping, and what counts as final](relay-failover.md) |
| | [Keeping open streams across a change of log](relay-failover-streams.md) |
| | [Restarting a relay late in a large transaction](relay-restart.md) |
| | [Switchovers without a seed, and a long transaction after a restart](switchover.md) |
| Apply | [Coordination between the leader and the workers](apply-coordination.md) |
| | [Applying a batch on several connections without a flush](batch-lanes.md) |
| | [The floor of the lag, and the CPU time per change](lag-floor.md) |
| | [Dividing work by measured cost, and many medium transactions](measured-weights.md) |
| | [Page faults in the WAL buffers](wal-buffers.md) |
| | [Values of 1 to 200 MB](large-values.md) |
| | [Rows above 1 GiB](oversized-rows.md) |
| Large transactions | [Stream apply: no transaction loses its parallel work](stream-apply.md) |
| | [Segments: keeping a stream's work across a crash of the store](stream-segments.md) |
| | [Cutting off a committed stream that is far behind](stream-cutoff.md) |
| | [Shadow tables, and tables that catch up alone](shadow-tables.md) |
| The store | [The store's cost per row](store-row-cost.md) |
| | [The store's checkpoints: lag against recovery time](store-checkpoints.md) |
| | [When the store vacuums](store-vacuum.md) |
| | [More data than memory](cold-data.md) |
| | [A store in memory, made durable by a base image and the change log](store-in-memory.md) |
| | [Detecting truncated files and zeroed pages](store-file-sizes.md) |
| | [A hung backend of the store](hung-backend.md) |
| | [Hangs outside apply, and stalls that are none](whole-life-watchdog.md) |
| | [Running the store when the node runs as root](running-postgres-as-root.md) |
| Capture on the primary | [Capturing schema changes](schema-capture.md) |
| | [Commands that event triggers see too late](schema-concurrent-commands.md) |
| | [Concurrent DDL: old snapshots and deadlocks](concurrent-ddl.md) |
| | [The last deadlocks of schema capture](capture-deadlocks.md) |
| | [Direct writes to the primary's catalogs](catalog-audit.md) |
| | [A heartbeat proves that capture was intact](fail-closed.md) |
| | [Migrations in a schema of 10,000 tables](large-schemas.md) |
| Definitions on the store | [Representing the schema on the store](schema-on-the-store.md) |
| | [A definition's text does not fix its meaning](bindings.md) |
| | [Casts, and objects whose absence changes a query](schema-casts.md) |
| | [Objects in `pg_catalog`, and edited built-in objects](schema-system-objects.md) |
| | [What a store takes from an extension](extensions.md) |
| | [Generated columns, xml, domain constraints, and what verify compares](values-and-verify.md) |
| | [Materialized views](materialized-views.md) |
| | [Indexes on user-defined functions, and planner statistics](function-indexes.md) |
| | [Index entries that fit only on the primary](oversized-index-entries.md) |
| | [Showing foreign keys](foreign-keys.md) |
| Access and settings | [Role changes in commit order](role-capture.md) |
| | [Host rules, and members of a superuser](access-rules.md) |
| | [The primary's server settings](server-settings.md) |
| Seeds and copies | [Seeding and table copies](seeding.md) |
| | [A table's snapshot without a slot](copy-snapshot.md) |
| | [A lost disk beside a long transaction](lost-disk.md) |
| | [Comparing a replica with the primary at one position](verify.md) |
| Reads | [Exporting up to 200 snapshots a second](snapshot-exporters.md) |
| | [Keeping client SQL on the published snapshot](gateway-transactions.md) |
| | [A standby's answers for times, transaction IDs and lag](standby-answers.md) |
| | [Ending only the readers that a schema change affects](scoped-barriers.md) |
| | [`min_lsn` after a failover](min-lsn-after-failover.md) |
| | [The gateway's cost per query](gateway-speed.md) |
| | [Whether pinning stays the default](gateway-pinning.md) |
| | [Readers take CPU time from apply](reader-priority.md) |
| Benchmarks | [The benchmark's workload and lag measurement](benchmark-workload.md) |
| | [Measuring any job](benchmark-jobs.md) |
| | [The figures of release d656498](figures-of-d656498.md) |
| | [Workloads that the code was not tuned to](untuned-workloads.md) |
| | [Twelve replicas on one machine](twelve-replicas.md) |
| | [Separate machines: 12 and 100 replicas, and a second fault campaign](separate-machines.md) |
| Tests | [Comparing replicas with a physical standby](differential-test.md) |
| | [Fault testing](fault-testing.md) |
| | [Faults under the full load](faults-under-load.md) |
| | [Power loss with early inserts](power-loss.md) |
| | [An independent check after the rewrite of apply](independent-check.md) |
| | [Repeated runs under CPU contention, and a review of the newest code](soak-tests.md) |
| | [The gateway tests' time, and the delay of a revocation](gateway-test-time.md) |
