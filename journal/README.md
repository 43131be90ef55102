# Journal

One file for each design decision and each [bug](#bugs): the problem, the options with their numbers, and what failed. The entries describe the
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

## Bugs

- [`durable_lsn` fell to 0/0 after a crash](durable-position-after-crash.md)
- [`durable_lsn` is 0/0 for a moment after a restart](durable-position-after-restart.md)
- [`status` called the new primary a ready standby](promoted-host-in-status.md)
- [A backend's crash lost the loaded rules of pg_hba.conf](host-rules-after-backend-crash.md)
- [A background build ran on the table that had taken the name](index-build-on-renamed-table.md)
- [A background index build lost an extension's operators](background-index-operators.md)
- [A base image kept a zeroed page](damage-in-image.md)
- [A binary parameter of set_config was refused](binary-demand-parameter.md)
- [A box with inverted corners had another value on replicas](inverted-box.md)
- [A burst in a drained job queue stalled every table](lookup-in-drained-table.md)
- [A busy session's first query was not repeated](retained-block-not-repeated.md)
- [A cached plan missed a partition's guard](cached-plan-misses-guard.md)
- [A call that set a session's demand failed its transaction](session-demand-of-first-call.md)
- [A caller erased its helper's demand](restored-demand.md)
- [A cancel request was lost between statements](lost-cancel-request.md)
- [A cast or operator that left its extension caused a seed](cast-that-leaves-its-extension.md)
- [A catch-up failed with "cannot scan NULL into *bool"](drop-during-catch-up-start.md)
- [A catch-up waited for the copy of another table](catch-up-behind-copy.md)
- [A change without event triggers left old answers fresh](untriggered-change-served-as-fresh.md)
- [A client logged in with another role's password in a LATIN1 database](login-name-encoding.md)
- [A client that read a result slowly got an idle timeout](slow-client-idle-timeout.md)
- [A column or keyword inherited the demand of a view](column-inherits-demand-of-view.md)
- [A command in an early event trigger reordered columns](commands-in-early-event-triggers.md)
- [A command on a column overwrote the evidence of its rewrite](overwritten-command-id.md)
- [A comment in postgresql.conf made replicas refuse logins](overridden-setting-in-edited-file.md)
- [A commit repeated work that its own transaction had discarded](superseded-work.md)
- [A composite constant with xml was refused](xml-in-composite-constant.md)
- [A composite type that changed beside an uncommitted user gave wrong values](row-type-change-beside-new-user.md)
- [A concurrent refresh during a copy was lost with relays of both sources](refresh-during-copy-with-mixed-sources.md)
- [A copy or seed took rows from a clone of the primary](copy-from-disk-copy.md)
- [A cursor stayed usable after a refused FETCH](refused-fetch.md)
- [A database at its connection limit failed teardown](teardown-beside-closed-database.md)
- [A database name that is not ASCII caused a seed](database-name-encoding.md)
- [A decoding error of PostgreSQL made every replica seed](decoding-error-after-begin.md)
- [A default operator class was ignored for computed values](default-operator-class-on-computed-values.md)
- [A delete during a load was lost](delete-during-load.md)
- [A deleted row kept an index from being replicated](index-after-deleted-row.md)
- [A demand in a combined startup option was lost](combined-startup-options.md)
- [A domain's constraint ran without a snapshot or verification](user-type-in-setting.md)
- [A failed move at a clean stop deleted the only copy](failed-move-at-stop.md)
- [A failing image counted as healthy](failing-image-reported-healthy.md)
- [A fetch in a function lost the demands of its cursor](fetch-in-function.md)
- [A fifth scan could read the primary](fifth-scan.md)
- [A file that SET TABLESPACE had copied was taken for a load](tablespace-move-taken-for-load.md)
- [A first query was not repeated if its function had gained a trait](function-gains-a-trait.md)
- [A first query with large messages was not repeated](large-first-query.md)
- [A function lost its demand if no parenthesis followed an ASCII word](demand-of-non-ascii-function.md)
- [A function that sets client_min_messages was refused beside the word xmin](quiet-function-beside-xmin.md)
- [A function that was added to an extension was missing or outdated](function-added-to-extension.md)
- [A function with a handler was refused for a demand that it did not make](untaken-demand-beside-handler.md)
- [A function's demand was guessed from words](function-demand-by-words.md)
- [A function's error came from a snapshot that missed its demand](error-from-stale-snapshot.md)
- [A function's repeated `min_lsn` was not confirmed](min-lsn-reassigned-in-function.md)
- [A generated column on `ll_to_earth` refused its table](extension-function-needs-search-path.md)
- [A generated column with a JSON constructor caused a seed](generated-json-with-cast.md)
- [A geography column with another SRID than 4326 was refused](type-modifier-needs-extension-table.md)
- [A GRANT in a subtransaction had a materialized view copied](subtransaction-grant-on-materialized-view.md)
- [A GRANT on a built-in function forced a seed](grant-on-replaced-builtin.md)
- [A grant to a built-in role applied to an older snapshot](grant-to-builtin-role.md)
- [A huge definition could not be described](oversized-definitions.md)
- [A keyless table was scanned once for each deleted row](keyless-row-lookup.md)
- [A label's rename caused a seed beside a type with a longer name](type-name-prefix.md)
- [A label's rename failed after SET TRANSACTION READ ONLY](read-only-label-rename.md)
- [A label's rename lost an index that was built later](index-text-after-label-rename.md)
- [A lagging worker rolled back its segments for a short second pass](conflict-late-in-a-step.md)
- [A later assignment or a handler erased a demand](erased-demands.md)
- [A later command hid a catalog write from the WAL decoder](write-before-later-command.md)
- [A later demand counted from the wrong time](later-demand.md)
- [A local value hid a session's new demand](session-demand-under-local-value.md)
- [A locked table blocked preflight and a new relay](preflight-waited-for-table-lock.md)
- [A loop of grants, columns, labels or indexes took quadratic time](descriptions-by-command.md)
- [A loop of TRUNCATE and INSERT stalled all tables](truncate-loop.md)
- [A lossy failover made a wal relay discard its log](decoder-checkpoint-after-fork.md)
- [A lost file of pg_twophase made part of a commit visible](lost-prepared-transaction.md)
- [A lost image file went unnoticed until a clean stop deleted the only copy](lost-image-files.md)
- [A member of pg_read_all_data could read the rules of pg_hba.conf](host-rules-read-by-pg-read-all-data.md)
- [A member of pg_write_all_data made every replica seed](writes-to-capture-tables.md)
- [A migration queued behind a concurrent index command made replicas seed](index-command-beside-migration.md)
- [A misconfiguration deleted an intact store](misconfiguration-deleted-store.md)
- [A narrow client encoding let a handler hide a refusal](handler-and-client-encoding.md)
- [A negative NaN as an added default caused a copy and then a seed](negative-nan-default.md)
- [A new enum label ended readers that had its word as an identifier](label-equal-to-an-identifier.md)
- [A new grant or definition applied to an older snapshot](additions-on-old-snapshots.md)
- [A new partition beside a change of a type forced a seed](partition-beside-type-change.md)
- [A new partition ended an older transaction that read its parent](new-partition-and-older-reader.md)
- [A new partition that its transaction renamed read as empty](renamed-new-partition.md)
- [A new type of a generated column made replicas compute its old values again](generated-column-type-change.md)
- [A node did not recover from the removal of its own directories](removed-directories.md)
- [A notice revealed rows before its query's conflict](notice-before-conflict.md)
- [A partitioned default partition was copied after a detach](partitioned-default-after-detach.md)
- [A password change between two relays' upgrades never reached replicas](password-change-during-upgrade.md)
- [A pause of a replica closed a session that was owed a `40001`](interrupted-session-after-pause.md)
- [A pgoutput relay retried for good if its slot's WAL was missing](missing-wal-on-pgoutput.md)
- [A policy filtered rows by the store's xmin](policy-with-transaction-column.md)
- [A policy with inet_client_addr() read a file for each row](client-address-for-each-row.md)
- [A portal of SHOW was lost at the first query](lost-settings-portal.md)
- [A PostGIS point with NaN coordinates became POINT EMPTY](postgis-nan-point.md)
- [A power loss with torn writes caused a seed](torn-map-page.md)
- [A prepared label rename blocked writers](prepared-label-rename.md)
- [A prepared query was refused for a partition that it would skip](generic-plan-and-unreadable-partition.md)
- [A privilege of one role ended the transactions of a pool's other roles](privilege-of-another-role.md)
- [A process that hung asleep outside apply was never detected](sleeping-store-process.md)
- [A Query after a failed Execute got a ReadyForQuery](query-after-failed-execute.md)
- [A query held the locks of an earlier transaction](retained-block-locks.md)
- [A quoted name in a pg_hba.conf list became a keyword](quoted-name-in-host-rule-list.md)
- [A raised client_min_messages still hides a computed xmin](hidden-trace.md)
- [A reader that ignored signals stalled apply](uninterruptible-reader.md)
- [A redefined spatial reference system kept its old projection](redefined-reference-system.md)
- [A refusal outlasted its cause in another object](refusal-outlasts-its-cause.md)
- [A rejected row restarted the copies of other tables](copies-across-rejected-rows.md)
- [A relay acknowledged synchronous commits](synchronous-acknowledgment.md)
- [A relay kept decoding a database whose name another had taken](swapped-database.md)
- [A relay refused connections while its certificate was replaced](relay-certificate-replacement.md)
- [A relay repaired in the middle of a restore](restore-with-inserts.md)
- [A relay that was upgraded during a dump wrote no heartbeats](set-up-during-dump.md)
- [A relay's restart beside a gap caused a seed](gap-during-relay-restart.md)
- [A relay's upgrade failed a parallel dump](upgrade-beside-parallel-dump.md)
- [A removed socket stalled a replica whose apply had failed](removed-socket-after-apply-failure.md)
- [A rename during a seed left tables refused](rename-during-seed.md)
- [A rename stalled apply if many indexes named the object](rename-with-many-indexes.md)
- [A renamed database kept its old name on replicas](renamed-database.md)
- [A renamed database made every replica seed](renamed-database-without-seed.md)
- [A repeated query ran dblink twice](repeated-dblink.md)
- [A repeated set-up that needed over 10 s never finished](set-up-within-poll-timeout.md)
- [A replaced `_RETURN` rule was not captured](replaced-view-rule.md)
- [A replaced built-in function needs privileges on others](replaced-function-needs-privileges.md)
- [A replica forgot that its store was wrong](forgotten-wrong-store.md)
- [A replica's login rules differed from the primary's](host-rule-differences.md)
- [A restart lost a requested resync](resync-lost-in-memory.md)
- [A restore by sections failed](restore-by-sections.md)
- [A restore went unnoticed after a commit without a time](restore-after-optional-commit.md)
- [A restored primary went unnoticed](restored-primary.md)
- [A REVOKE showed before the membership that replaced it](revocation-before-membership.md)
- [A REVOKE that awaited a synchronous standby was reordered](revoke-awaiting-standby.md)
- [A revoked built-in function failed unrelated queries](verification-privileges.md)
- [A role escaped the check at a later demand](role-of-any-origin.md)
- [A role that was set before a demand was not checked again](role-before-later-demand.md)
- [A running relay's slot was dropped or taken](slot-ownership.md)
- [A savepoint in another database stopped a new decoder](savepoint-in-other-database.md)
- [A scale that was changed in the catalog padded old values](type-modifier-in-catalog.md)
- [A scan's check for users' code could race DDL](scan-races.md)
- [A schema change deadlocked with its table's catch-up](catch-up-deadlock-with-schema-change.md)
- [A schema change missed a description that another session was updating](description-missed-during-update.md)
- [A second command hid a rewrite without event triggers](hidden-rewrite.md)
- [A second command without an event trigger hid a conversion](conversion-before-untriggered-command.md)
- [A second crash destroyed a store in memory](second-crash-in-memory.md)
- [A seed failed if a table's owner could not plan its index](owner-cannot-plan.md)
- [A seed from a peer of a newer version lost views](seed-from-newer-peer.md)
- [A seed made a migration the victim of a deadlock](seed-deadlocks-migration.md)
- [A seed omitted casts and C functions that were added to an extension](casts-added-to-extensions.md)
- [A seed refused a view on a function whose row type had grown](aliases-of-added-columns.md)
- [A seed refuses a table whose added defaults make a row too large](row-with-large-added-defaults.md)
- [A seed renumbered columns](column-numbers-after-seed.md)
- [A seed showed a function's later body, or never finished](later-function-body-in-seed.md)
- [A seed used a connection beside its own ping](nan-point-search-beside-ping.md)
- [A semicolon in a comment changed a result](semicolon-in-simple-query.md)
- [A separate Parse used stale definitions](separate-parse.md)
- [A short transaction timeout deleted a store](store-timeout-deleted-store.md)
- [A slow audit prevented all heartbeats](slow-audit-blocks-heartbeats.md)
- [A slow row statement in a large batch stalled apply for up to 30 s](bounded-batches.md)
- [A small table waited for the copies of large ones](small-copy-behind-long-ones.md)
- [A statement ran without a published snapshot](replaced-prepared-statement.md)
- [A statistics expression that fails for one row stopped every seed](failing-statistics-expressions.md)
- [A stopped walsender is never replaced](stopped-walsender.md)
- [A store of an older major version than the primary served wrong values](store-older-than-primary.md)
- [A store process that hung in a futex outside apply was never detected](futex-hang.md)
- [A store that hung asleep or refused connections was never restarted](unresponsive-store.md)
- [A stream missed a CLUSTER, and no Stream Abort showed it](stale-catalog-without-stream-abort.md)
- [A stream of transaction 0 started a new log](stream-of-transaction-zero.md)
- [A superuser's function with a privileged `SET` clause failed](function-with-superuser-setting.md)
- [A superuser's member broke an empty ACL, and made policies end all readers](proxy-side-effects.md)
- [A table stayed refused after SET EXPRESSION had removed the cause](refusal-after-set-expression.md)
- [A table stayed refused after TRUNCATE had removed the rejected row](truncate-of-refused-table.md)
- [A table that loses its key in an inaccessible schema rejects updates](lost-key-in-inaccessible-schema.md)
- [A table's owner ran code as the primary's superuser](owner-code-on-primary.md)
- [A terminated session kept its connection](unwatched-sockets.md)
- [A text search change beside a writer gave a wrong generated value](text-search-change-beside-writer.md)
- [A transaction with 1,000 partition commands stalled all reads](partition-loops.md)
- [A transaction's first query used definitions from before its snapshot](catalog-cache-after-begin.md)
- [A TRUNCATE ended a copy that a changed type required](truncate-after-replaced-reason.md)
- [A TRUNCATE restarted a table's copy](truncate-during-copy.md)
- [A truncated file of pg_xact lost committed rows](damaged-commit-log.md)
- [A tsquery constant was regrouped](tsquery-constants.md)
- [A type change above a generated child column caused a seed](type-change-above-generated-child.md)
- [A typed table lost its type](typed-table.md)
- [A very short timeout of the database kept nodes from connecting](short-timeouts-end-connections.md)
- [A view of a built-in role missed rows](builtin-role-memberships.md)
- [A view that grouped by a new primary key was refused permanently](grouping-by-unbuilt-key.md)
- [A view with an xmin column was refused as a whole](unused-xmin-column.md)
- [A WITH HOLD cursor escaped all checks](held-cursor-checks.md)
- [A word at the start of an array element escaped the check of generated values](array-element-escapes-row-check.md)
- [A word in a comment prevented the repetition of a query](words-taken-for-commands.md)
- [ADD COLUMN ended readers that only had the table's word](type-marks-too-wide.md)
- [ADD COLUMN made keyless partitions unreadable](added-column-of-keyless-partitions.md)
- [ADD COLUMN of a domain filled old rows differently on replicas](domain-column-in-old-rows.md)
- [Additions ended unrelated readers](scope-of-additions.md)
- [ADMIN OPTION and privileges on system columns and parameters were missing](narrow-privileges.md)
- [After a restore, a replica waited for a paused relay](restore-beside-paused-relay.md)
- [Aggregates lost their moving-aggregate mode](moving-aggregate.md)
- [ALTER DATABASE ... SET role stopped the relay](database-role-default.md)
- [Altering a composite type that a foreign table used forced a seed](row-type-in-foreign-table.md)
- [An aggregate of `(*)` was missing on replicas](aggregate-without-arguments.md)
- [An aggregate replaced without event triggers kept its definition](aggregate-replaced-without-triggers.md)
- [An append-only table was never published without a superuser](append-only-table-without-superuser.md)
- [An earlier command of its transaction hid a conversion](conversion-after-own-command.md)
- [An edit that the primary had not loaded was followed](unloaded-settings.md)
- [An enum that one transaction created, extended and used forced a seed](new-label-of-new-enum.md)
- [An event trigger with ENABLE ALWAYS failed capture's ALTER PUBLICATION](always-enabled-event-trigger.md)
- [An exception handler hid a guard's error](caught-guard-error.md)
- [An exception handler hid the errors of placeholders and of file functions](caught-placeholder-error.md)
- [An exception handler hid the refusal of an advisory lock](hidden-advisory-lock-refusal.md)
- [An extension's script was described before it had finished](extension-script-described-too-early.md)
- [An imported snapshot bypassed a guard](imported-snapshot-plan.md)
- [An index on a part of a composite key made apply quadratic](composite-key-lookup.md)
- [An index on an enum value prevented seeds without a superuser](enum-as-user-code.md)
- [An index that only the store evaluates forced a seed](failing-index-expressions.md)
- [An index that was left to a catch-up was never filled](unfilled-key-indexes.md)
- [An index was built with an outdated plan of its function](index-built-with-cached-plan.md)
- [An index with an extension's operator was lost to an overload](index-lost-to-overload.md)
- [An INSERT that awaited a synchronous standby made replicas stale](visible-change-before-waiting-commit.md)
- [An integer key on a table with much TOAST led to a copy](key-on-toasted-table.md)
- [An integer key with oid_ops made mass updates slow](integer-key-with-oid-operator-class.md)
- [An issn value lost its variant digits](issn-variant-digits.md)
- [An object was lost if it reused the name of one that was dropped without capture](name-reused-after-uncaptured-drop.md)
- [An old default kept the labels and attributes of the relay's first start](old-default-with-changed-type.md)
- [An older snapshot accepted a new enum label](new-label-on-old-snapshot.md)
- [An open change of a type blocked the copy of every table](copy-beside-open-type-change.md)
- [An open transaction locked the publication](publication-lock.md)
- [An operator before a quoted name counted as dynamic SQL](ampersand-before-quoted-name.md)
- [An owner's code ran in the store, as its superuser or with write access](owner-code-in-store.md)
- [An unchanged type of a generated column stalled all tables](same-type-of-generated-column.md)
- [An upgraded relay was ready before its set-up](relay-ready-before-set-up.md)
- [An xml constant lost its declaration](xml-constants.md)
- [ANALYZE hid the indexes of partitioned tables](analyze-hid-partitioned-indexes.md)
- [Any change of a table restarted its copy](compatible-changes-during-copy.md)
- [Any role could block all seeds and copies](foreign-admission-locks.md)
- [Apply kept the table definitions of a replaced store](definitions-of-replaced-store.md)
- [Apply's sessions used up the clients' connection slots](apply-takes-client-slots.md)
- [Bad values gave exit status 1](exit-status-of-bad-values.md)
- [Changes that merged into another kind kept every batch small](merged-changes-unmeasured.md)
- [Checks that were loosened or blind](loosened-checks.md)
- [CLUSTER and GRANT in one transaction caused a copy](cluster-then-grant.md)
- [Commands skipped remote replicas with the default admin address](loopback-admin-url.md)
- [Comments that `LIKE` copied were not captured](comments-copied-by-like.md)
- [Commits after a change of an event trigger were visible](commits-after-event-trigger-change.md)
- [Computed SQL escaped the checks by name](computed-names.md)
- [Continuous role changes blocked all reads](continuous-role-changes.md)
- [Creating a table read the deleted rows of earlier staged tables](staging-publications-in-rotation.md)
- [DDL after a Parse and Flush failed the next query](flushed-parse.md)
- [DDL after columns that fired no event trigger caused a seed](columns-without-event-triggers.md)
- [DDL at the start of a seed left a view refused, or failed the seed](ddl-at-start-of-seed.md)
- [DDL during a relay's upgrade made every replica seed](function-language-at-upgrade.md)
- [DDL right after EXPLAIN ANALYZE CREATE TABLE AS caused a seed](ddl-after-explain-analyze.md)
- [Definitions that could not be loaded stopped all reads](definition-load.md)
- [DETACH PARTITION or GRANT after VACUUM FULL copied an unchanged table](detach-after-vacuum-full.md)
- [DETACH PARTITION or VACUUM FULL hid a conversion](conversion-before-detach.md)
- [DROP INDEX CONCURRENTLY needed a relay](concurrent-identity-index-drop.md)
- [Dropping a default that only a partition had, while adding a column, caused a seed](default-of-a-child-only.md)
- [Dropping an expression and its source column forced a seed](dropped-expression-and-source.md)
- [Dropping the leftover of an interrupted REINDEX refused its table](leftover-of-interrupted-reindex.md)
- [Dynamic SQL failed for a client with a narrower encoding](trace-in-client-encoding.md)
- [Each added column made the replica read all earlier ones](joined-additions.md)
- [Each delete of a keyless row sorted all its duplicates](keyless-duplicates.md)
- [Equal rows of a keyless table counted as different if an array once had a NULL](keyless-array-flags.md)
- [Every load with a composite type that was ever altered was copied](load-after-composite-change.md)
- [Excluded tables stayed readable](table-pattern-spelling.md)
- [EXECUTE of computed SQL was never repeated](execute-was-not-repeated.md)
- [Fault runs that earlier checks had left out](runs-on-one-machine.md)
- [Following relays followed each other for good](relay-cycle.md)
- [Generated values differed under other libraries](generated-values-and-libraries.md)
- [Grants on a schema restarted its tables' copies without end](grants-during-copy.md)
- [Hash partitioning by a container of an enum missed rows](hash-partition-by-nested-enum.md)
- [Idle readers delayed a migration once for each table](readers-of-many-altered-tables.md)
- [Idle timeouts ended a busy session](idle-timeouts.md)
- [Idle timeouts ended a session that kept pinging](idle-timers-without-backend-message.md)
- [Index builds inside a commit stalled all tables](index-builds-in-a-commit.md)
- [Indexes and generated columns were computed under apply's settings](input-settings-in-expressions.md)
- [Indexes kept their entries after the definitions that they compute had changed](outdated-index-entries.md)
- [INSERT ... ON CONFLICT lost its row when an index expression wrote](nested-speculative-inserts.md)
- [Invalid bytes in a catalog stopped all replicas](invalid-catalog-bytes.md)
- [Joined additions reordered a child's columns](joined-columns-order.md)
- [Large objects delayed heartbeats](large-objects-delay-heartbeats.md)
- [LISTEN and NOTIFY worked inside DO and functions](notify-inside-code.md)
- [Loops of DDL in one transaction stalled all tables](mass-ddl.md)
- [ltree and cube as pg_upgrade leaves them forced a seed at each write](types-without-binary-format.md)
- [Many commands on one object in one transaction took quadratic time](repeated-descriptions.md)
- [Many revocations on built-in objects stalled a replica](many-builtin-revocations.md)
- [More catalog changes applied to an older snapshot](missing-additions.md)
- [More expressions depended on apply's time zone](time-zone-expression-forms.md)
- [More generated columns depended on their writer's settings](setting-dependent-generated-columns.md)
- [Most errors of apply started a seed at once](apply-error-retries.md)
- [Moving a privilege to a group denied it for a moment](privilege-moved-to-group.md)
- [Moving an extension away from its prerequisite caused a seed](extension-moves-from-prerequisite.md)
- [Multirange types and range constructors had wrong names](renamed-range-parts.md)
- [Network outages used up the primary's connections](connections-left-by-partitions.md)
- [Nodes returned to a former primary after a dump was restored elsewhere](former-primary-of-another-system.md)
- [Nodes returned to a former primary with the same timeline number](former-primary-on-equal-timeline.md)
- [Nodes returned to a former primary](former-primary.md)
- [Objects failed permanently if they arrived before an extension's rows](failures-before-extension-table-is-copied.md)
- [Older readers saw a later rename or dropped cast](implicit-uses-without-a-name.md)
- [On pgoutput, a revoked role read rows that were written later](role-order-on-pgoutput.md)
- [On pgoutput, rows preceded a catalog write](catalog-order-on-pgoutput.md)
- [One commit stalled apply for 4 s for each slow table](many-slow-tables.md)
- [One hang counted as two resolutions](hang-counted-twice.md)
- [One huge role setting stopped all replicas](oversized-role-settings.md)
- [One idle reader kept a table unreadable for all](reader-blocks-catch-up.md)
- [One lost file discarded an intact image](lost-file-discarded-image.md)
- [One slow connection made a seed start over](seed-after-connect-timeout.md)
- [One start of a relay with the wrong database made replicas seed](relay-with-wrong-database.md)
- [One start with an address of a promoted clone disabled a replica for good](promoted-clone.md)
- [One table that the primary would not read failed every seed](unreadable-table.md)
- [One value that the store cannot receive stopped the whole replica](unreceivable-values.md)
- [Operator commands missed replicas that were not subscribed](replicas-missing-from-commands.md)
- [Options for open issues of capture](open-capture-issues.md)
- [Outdated parameter types passed in three more ways](parameter-types-in-every-protocol.md)
- [OWNER TO or SET SCHEMA after VACUUM FULL copied an unchanged table](owner-change-after-vacuum-full.md)
- [Packed 64-bit IDs made a keyless table's updates quadratic](keyless-packed-ids.md)
- [Pending rows with a costly index stalled all tables](slow-pending-rows.md)
- [pg_get_serial_sequence was NULL](serial-sequences.md)
- [pg_repack of a whole database caused a seed](repack-of-capture-tables.md)
- [pg_restore --role stopped replication for good](restore-with-role.md)
- [pg_roles.rolconfig differed from the primary's](role-configuration.md)
- [PGREQUIREAUTH kept a replica from reaching its store](authentication-variables-and-store.md)
- [PostGIS values changed on their way to a replica](postgis-values.md)
- [Postponed rows passed a change of a type that their transaction had created](type-change-in-creating-transaction.md)
- [preflight passed a primary that cannot work](preflight-omissions.md)
- [preflight passed although relays used every slot](preflight-without-free-slot.md)
- [PREPARE and FETCH from a held cursor took a snapshot](statements-without-snapshot.md)
- [Prepared writes differed from a standby's](prepared-write-regressions.md)
- [Preparing a write failed](preparing-a-write.md)
- [Privilege functions applied a later grant to an older snapshot](privilege-function-and-later-grant.md)
- [Privileges on types stalled apply](type-privileges-stall.md)
- [Privileges on types were not followed](type-privileges.md)
- [Pruning skipped a refused partition](partition-violation-and-pruning.md)
- [Queries resolved to other overloads when a replica lacked an extension](absent-extension-members.md)
- [REASSIGN OWNED copied a table that had an earlier VACUUM FULL](reassign-owned-after-rewrite.md)
- [Replacing a view with a quoted name ended unrelated readers](changed-quoted-names.md)
- [Replicas refused their primary after a relay's start with a clone's DSN](relay-with-dsn-of-clone.md)
- [resync failed while the replica built an index of its table](resync-beside-index-build.md)
- [resync made a table unreadable everywhere](resync-after-unfinished-replica.md)
- [resync of several tables failed beside any partition](resync-of-several-tables.md)
- [Role changes beside an open one blocked all reads](role-changes-beside-open-one.md)
- [Rolled-back DDL made pgoutput start a new log](undecodable-transaction.md)
- [Rows preceded a catalog write that awaited a synchronous standby](catalog-write-awaiting-standby.md)
- [Rows that waited for a new key index passed a change of their types](held-rows-and-type-changes.md)
- [Running large queries disconnected other sessions](large-message-budget.md)
- [Series of GRANT, TRUNCATE or ANALYZE raise staleness on pgoutput](staleness-during-catalog-series.md)
- [SET EXPRESSION on an indexed column of a partitioned table forced a seed](expression-of-indexed-partitions.md)
- [SET EXPRESSION with the earlier text was skipped](expression-with-reused-text.md)
- [SET ROLE ignored the demand](set-role-demand.md)
- [SET UNLOGGED failed on the primary](set-unlogged-statements.md)
- [Set-up and teardown dropped users' data](users-objects-in-own-schema.md)
- [set_config with an escape took the snapshot](escapes-in-set-config.md)
- [SHOW hid the operator's default staleness, and four exceptions that stay](stated-exceptions-of-access.md)
- [SJIS hid names from the gateway](multibyte-client-encoding.md)
- [Some DDL ended every running transaction](ddl-that-ends-all-readers.md)
- [Some key types and collations made each update force a seed](key-comparison-types.md)
- [sslnegotiation=direct failed with an obscure error](direct-tls.md)
- [Statements that can still fail on the primary](remaining-failures-on-the-primary.md)
- [system_user was NULL in a parallel worker](system-user-in-parallel-worker.md)
- [system_user was NULL, and a SECURITY DEFINER function saw no client addresses](client-identity-functions.md)
- [teardown dropped the slot of a template database](teardown-beside-template-database.md)
- [Teardown in a restored dump dropped a running relay's slot](claim-from-another-server.md)
- [Teardown left the publication](teardown-without-schema.md)
- [Teardown made running DDL fail](teardown-beside-ddl.md)
- [Temporary tables delayed heartbeats](audit-of-temporary-columns.md)
- [Ten commands on a table with 365 partitions stalled all reads](column-ddl-on-many-partitions.md)
- [Tests failed when the machine paused](tests-that-depend-on-speed.md)
- [Tests that failed now and then](flaky-tests.md)
- [The capture's locks made a user's write a deadlock victim](role-catalog-deadlock.md)
- [The chaos tests failed on two cores](chaos-tests-on-two-cores.md)
- [The check of generated columns' inputs matched too much and too little](row-check-inputs.md)
- [The database's owner could not dump the primary](dump-by-owner.md)
- [The documents contradicted each other](document-contradictions.md)
- [The exceptions that the documents made](documented-exceptions.md)
- [The fallback for equal keys divided a shadow table's rows in two ways](equal-keys-beside-shadow-table.md)
- [The first relay that is upgraded from d656498 waits for a dump or DDL](upgrade-from-d656498-waits.md)
- [The first value of a type that the WAL decoder lacks causes a seed](first-undecodable-value.md)
- [The gateway misjudged whether max_staleness was stated](stated-staleness.md)
- [The gateway repeated or continued work that no rollback undoes](lasting-effects.md)
- [The gateway's own commands needed the client's privileges on built-in functions](gateway-calls-revoked-functions.md)
- [The limit on row statements cancelled a backlog of small commits](row-limit-for-batches.md)
- [The name of a closed held cursor needed no snapshot](closed-held-cursor-name.md)
- [The reader's password showed in pg_stat_statements](reader-password-in-statistics.md)
- [The reduced limit for slow tables renewed itself](reduced-limit-renewed-itself.md)
- [The removal of the store's directory ended the replica](removed-store-directory.md)
- [The rename of a function made replicas lose its indexes](index-text-after-rename.md)
- [The shadow table of a rewrite compared keys with their old collation](shadow-table-with-old-collation.md)
- [The table of host rules kept default privileges](host-rules-table-privileges.md)
- [The test of 64 workers ran at most nine](handoff-test-with-few-workers.md)
- [The trace slowed EXECUTE with large values](trace-of-large-parameters.md)
- [The trace's message level stayed in the session](trace-message-level.md)
- [The WAL decoder needed two walsenders](second-walsender.md)
- [The watchdog never ended a busy statement](row-statement-limit.md)
- [The watchdog took the end of a store for a hang](watchdog-during-kill.md)
- [The word "prepare" exhausted a session limit](word-prepare.md)
- [Three attributes of roles were always false](role-attributes.md)
- [Three kinds of DDL caused a seed](seeds-after-accepted-ddl.md)
- [Three kinds of REVOKE were not followed](unfollowed-revocations.md)
- [Three tests checked less than they claimed](tests-that-lost-their-checks.md)
- [transaction_timeout ended a transaction that had already failed](failed-transaction-timeout.md)
- [Transient settings were reported to the client](transient-parameter-status.md)
- [Triggers that the random tests missed](missed-triggers.md)
- [Two backfills before SET NOT NULL copied the table](backfill-before-not-null.md)
- [Two errors of the read-only mode differed from a standby's](read-only-mode-errors.md)
- [Two gaps in the privileges on parameters and system columns](narrow-privileges-of-proxies-and-new-owners.md)
- [Two kills during its start deleted an intact store](killed-store-start.md)
- [Unpublished rows preceded the error of an isolation reset](rows-before-snapshot-check.md)
- [Users' event triggers ran inside set-up](user-event-triggers-in-set-up.md)
- [VACUUM FULL of a catalog beside a savepoint stopped the decoder](catalog-rewrite-beside-savepoint.md)
- [verify ignored casts and parentheses in definitions](verify-casts-and-grouping.md)
- [verify missed the options of a membership](verify-membership-options.md)
- [verify passed on differing definitions](verify-definition-details.md)
- [verify reported a pending detach as a difference](verify-pending-detach.md)
- [Verify reported a view with a padded ROW constructor](verify-row-constructor.md)
- [verify reported a view with an outer NATURAL JOIN](verify-natural-join.md)
- [verify reported an equal view with an array of arrays](verify-array-of-arrays.md)
- [Verify reported two spellings of a setting as a difference](verify-setting-spelling.md)
- [verify waited for an engine that had ended](verify-after-apply-restart.md)
- [Views with huge constants made a replica refuse every read](huge-definitions.md)
- [What is known about the unexplained errors and slow recoveries](unexplained-faults.md)
- [What the fixes after 76adb19 cost on the main path](cost-of-fixes.md)
- [Why a damaged disk can give wrong answers until it is detected](undetected-disk-damage.md)
