# Decisions

`scripts/index-journal` generates this index.

## Access

- [Host rules, and members of a superuser](access/access-rules.md)
- [Role changes in commit order](access/role-capture.md)
- [The primary stores no secret, and a loopback relay checks accounts](access/secrets-outside-the-primary.md)
- [The primary's server settings](access/server-settings.md)
- [What credentials grant, and other limits that stay](access/what-credentials-grant.md)

## Apply

- [Coordination between the leader and the workers](apply/apply-coordination.md)
- [Applying a batch on several connections without a flush](apply/batch-lanes.md)
- [The CPU time of a batch, and the lag on a saturated machine](apply/cost-per-batch.md)
- [Deferring mass DDL](apply/deferred-schema-changes.md)
- [Apply implements an unusual key's equality instead of refusing it](apply/implementing-key-equality.md)
- [The floor of the lag, and the CPU time per change](apply/lag-floor.md)
- [Values of 1 to 200 MB](apply/large-values.md)
- [Dividing work by measured cost, and many medium transactions](apply/measured-weights.md)
- [Rows above 1 GiB](apply/oversized-rows.md)
- [Raw arrays, kept values and ranges of keys](apply/raw-arrays.md)
- [Resuming a catch-up and an open transaction after a restart](apply/resumable-work.md)
- [Shadow tables, and tables that catch up alone](apply/shadow-tables.md)
- [The store refuses a scan of a deferred table](apply/store-guard-of-deferred-tables.md)
- [Stream apply: no transaction loses its parallel work](apply/stream-apply.md)
- [Cutting off a committed stream that is far behind](apply/stream-cutoff.md)
- [Segments: keeping a stream's work across a crash of the store](apply/stream-segments.md)
- [Page faults in the WAL buffers](apply/wal-buffers.md)

## Benchmarks

- [The baseline](benchmarks/baseline.md)
- [Measuring any job, and a refusal outside the reported lag](benchmarks/benchmark-jobs.md)
- [The benchmark's workload and lag measurement](benchmarks/benchmark-workload.md)
- [What the rules against wrong answers cost the main job](benchmarks/cost-of-closing-wrong-answers.md)
- [What the fixes of wrong answers cost the main job](benchmarks/cost-of-correctness-fixes.md)
- [The current figures, beside their goals](benchmarks/current-figures.md)
- [Figures of earlier builds](benchmarks/earlier-figures.md)
- [The figures of release d656498](benchmarks/figures-of-d656498.md)
- [One generator of migrations for the benchmark, the fault runs and the differential test](benchmarks/generated-migrations.md)
- [Separate machines](benchmarks/separate-machines.md)
- [The measurements that the design started from](benchmarks/starting-measurements.md)
- [Three regions, routers and real power loss](benchmarks/three-regions.md)
- [Where the time goes on one machine](benchmarks/time-on-one-machine.md)
- [Where the time goes on separate machines](benchmarks/time-on-separate-machines.md)
- [Twelve replicas on one machine](benchmarks/twelve-replicas.md)
- [Workloads that the code was not tuned to](benchmarks/untuned-workloads.md)

## Capture

- [The last deadlocks of schema capture](capture/capture-deadlocks.md)
- [Direct writes to the primary's catalogs](capture/catalog-audit.md)
- [Concurrent DDL: old snapshots and deadlocks](capture/concurrent-ddl.md)
- [The cost of DDL on partitioned tables](capture/cost-of-ddl.md)
- [A heartbeat proves that capture was intact](capture/fail-closed.md)
- [Tables without a usable key get REPLICA IDENTITY FULL](capture/keyless-tables.md)
- [Migrations in a schema of 10,000 tables](capture/large-schemas.md)
- [A pgoutput relay logs a commit only after a probe that sees it](capture/probe-before-commit.md)
- [Capturing schema changes](capture/schema-capture.md)
- [Commands that event triggers see too late](capture/schema-concurrent-commands.md)
- [Nodes run beside the latest release only](capture/upgrade-from-latest-release.md)

## Definitions

- [A definition's text does not fix its meaning](definitions/bindings.md)
- [The log carries the generated values that depend on a writer's session](definitions/compared-generated-values.md)
- [Showing constraints without enforcing them](definitions/displayed-constraints.md)
- [Excluding indexes, and finding the unused ones](definitions/excluded-indexes.md)
- [What a store takes from an extension](definitions/extensions.md)
- [Indexes on user-defined functions, and planner statistics](definitions/function-indexes.md)
- [Background index builds](definitions/index-builds.md)
- [Materialized views](definitions/materialized-views.md)
- [Index entries that fit only on the primary](definitions/oversized-index-entries.md)
- [The types of an earlier release's store are renumbered in place](definitions/renumbering-earlier-stores.md)
- [Casts, and objects whose absence changes a query](definitions/schema-casts.md)
- [Representing the schema on the store](definitions/schema-on-the-store.md)
- [Objects in `pg_catalog`, and edited built-in objects](definitions/schema-system-objects.md)
- [Table states as a typed state machine](definitions/table-states.md)
- [A store's types have the primary's OIDs](definitions/type-oids.md)
- [Generated columns, xml, domain constraints, and what verify compares](definitions/values-and-verify.md)

## Gateway

- [Which differences from a standby's transactions remain](gateway/differences-of-transactions.md)
- [Refusing only the dumps that would be incomplete](gateway/dumps-of-a-replica.md)
- [Whether pinning stays the default](gateway/gateway-pinning.md)
- [The gateway's cost per query](gateway/gateway-speed.md)
- [Keeping client SQL on the published snapshot](gateway/gateway-transactions.md)
- [`min_lsn` after a failover](gateway/min-lsn-after-failover.md)
- [Inside a query, only set_config states a freshness requirement](gateway/only-set-config-in-a-query.md)
- [Readers take CPU time from apply](gateway/reader-priority.md)
- [Differences from a standby that stay open](gateway/remaining-differences.md)
- [The store reports through its server log](gateway/reports-through-the-server-log.md)
- [Ending only the readers that a schema change affects](gateway/scoped-barriers.md)
- [Sequence values come from the primary when they are read](gateway/sequence-values.md)
- [Exporting up to 200 snapshots a second](gateway/snapshot-exporters.md)
- [Online commands end no reader, and an unanswered query runs again](gateway/sparing-readers.md)
- [A standby's answers for times, transaction IDs and lag](gateway/standby-answers.md)
- [One list of the objects whose errors a handler could hide](gateway/unavailable-objects.md)
- [The primary lists the objects that no description covers](gateway/undescribed-objects.md)

## Layout

- [Splitting `schema`, `gateway` and `primary`](layout/packages.md)

## Relay

- [Change log: serve from memory, index by headers, replay in turns](relay/change-log.md)
- [Keeping the log for the replicas that need it](relay/durable-holds.md)
- [Heartbeats on a schedule](relay/heartbeat-schedule.md)
- [One history for all nodes](relay/histories.md)
- [Links between regions](relay/long-links.md)
- [The relay's cost for a booking and for a subscriber](relay/relay-cost.md)
- [Keeping open streams across a change of log](relay/relay-failover-streams.md)
- [Relay protocol: failover without flapping, and what counts as final](relay/relay-failover.md)
- [Restarting a relay late in a large transaction](relay/relay-restart.md)
- [Taking turns to seed](relay/seed-turns.md)
- [What makes status fail, and what preflight predicts](relay/status-exit-code.md)
- [Switchovers without a seed](relay/switchover.md)
- [Telling when pgoutput's walsender is saturated](relay/walsender-saturation.md)

## Router

- [Measuring the router](router/benchmark.md)
- [A watchdog, and errors that the server raises](router/cancellation-and-slots.md)
- [Sharing connections among client addresses](router/client-addresses.md)
- [Prepared statements are restored when a request uses them](router/lazy-statements.md)
- [pgx's test suite through a router](router/pgx-test-suite.md)
- [The cost of a read through the router](router/read-cost.md)
- [A read includes its role's writes by default](router/read-your-writes.md)
- [Which statements a replica may run for a router](router/replica-allowlist.md)
- [One endpoint that hides failing replicas](router/routing-and-failover.md)
- [Which state a backend may pass on](router/session-state.md)
- [Commits that await a synchronous standby](router/synchronous-standbys.md)
- [Transaction boundaries and modes through a router](router/transaction-boundaries.md)
- [Writes through a router](router/writes.md)

## Seeding

- [A resumed table is counted on its source](seeding/checked-copies.md)
- [Cloning a peer's files in rounds](seeding/clone.md)
- [A table's snapshot without a slot](seeding/copy-snapshot.md)
- [A lost disk beside a long transaction](seeding/lost-disk.md)
- [Seeds and table copies that resume](seeding/resumable-copies.md)
- [Seeding and table copies](seeding/seeding.md)
- [Several writers for one table](seeding/several-writers.md)
- [Comparing a replica with the primary at one position](seeding/verify.md)

## Sources

- [The assembler's subtransaction state](sources/assembler.md)
- [Extension types on the WAL decoder: send formats, with stored bytes only where text is rounded](sources/extension-types.md)
- [The replica, not the source, finds values that a receive function changes](sources/lossy-receive-functions.md)
- [Where pgoutput's stream cannot be taken at its word](sources/pgoutput-corrections.md)
- [Reading pgoutput so that the walsender's writes coalesce](sources/pgoutput-reader.md)
- [The WAL decoder replays the catalogs instead of receiving layouts](sources/wal-catalog-replay.md)
- [Speed and restart of the WAL decoder](sources/wal-decoder-speed.md)
- [A publication that sends nothing marks the tables that only the decoder delivers](sources/wal-only-tables.md)

## Store

- [More data than memory](store/cold-data.md)
- [A hung backend of the store](store/hung-backend.md)
- [The index of a keyless table starts with a time and an integer](store/keyless-row-index.md)
- [Physical facts and library versions stay the replica's own](store/physical-facts-and-libraries.md)
- [Running the store when the node runs as root](store/running-postgres-as-root.md)
- [The store's checkpoints: lag against recovery time](store/store-checkpoints.md)
- [Detecting truncated files and zeroed pages](store/store-file-sizes.md)
- [A store in memory, made durable by a base image and the change log](store/store-in-memory.md)
- [The store's cost per row](store/store-row-cost.md)
- [When the store vacuums](store/store-vacuum.md)
- [The work that visits all data, at 5 TB](store/terabytes.md)
- [Hangs outside apply, and stalls that are none](store/whole-life-watchdog.md)

## Testing

- [A CI that fails only for real faults](testing/ci-stages.md)
- [Comparing replicas with a physical standby](testing/differential-test.md)
- [Fault testing](testing/fault-testing.md)
- [Faults under the full load](testing/faults-under-load.md)
- [The gateway tests' time, and the delay of a revocation](testing/gateway-test-time.md)
- [An independent check after the rewrite of apply](testing/independent-check.md)
- [Leads that the testers of the fixes left](testing/open-leads.md)
- [Power loss with early inserts](testing/power-loss.md)
- [A plain PostgreSQL server is the router's oracle](testing/router-oracle.md)
- [Repeated runs under CPU contention, and a review of the newest code](testing/soak-tests.md)
