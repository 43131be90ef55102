# Bugs

`scripts/index-journal` generates this index.

## Access

- [A new grant or definition applied to an older snapshot](access/additions-on-old-snapshots.md)
- [An append-only table was never published without a superuser](access/append-only-table-without-superuser.md)
- [A view of a built-in role missed rows](access/builtin-role-memberships.md)
- [CLUSTER and GRANT in one transaction caused a copy](access/cluster-then-grant.md)
- [Continuous role changes blocked all reads](access/continuous-role-changes.md)
- [ALTER DATABASE ... SET role stopped the relay](access/database-role-default.md)
- [Replicas kept old passwords after Slipstream's former role was demoted](access/demoted-owner-of-the-set-up.md)
- [The exceptions that the documents made](access/documented-exceptions.md)
- [The database's owner could not dump the primary](access/dump-by-owner.md)
- [An index on an enum value prevented seeds without a superuser](access/enum-as-user-code.md)
- [A failed login showed whether its role exists](access/failed-login-shows-a-role.md)
- [A failed login showed which roles had logged in from its address](access/failed-login-shows-earlier-logins.md)
- [A fifth scan could read the primary](access/fifth-scan.md)
- [A superuser's function with a privileged `SET` clause failed](access/function-with-superuser-setting.md)
- [A GRANT on a built-in function forced a seed](access/grant-on-replaced-builtin.md)
- [A grant to a built-in role applied to an older snapshot](access/grant-to-builtin-role.md)
- [Grants on a schema restarted its tables' copies without end](access/grants-during-copy.md)
- [A replica's login rules differed from the primary's](access/host-rule-differences.md)
- [+pg_database_owner matched in host rules](access/host-rule-matches-database-owner.md)
- [A backend's crash lost the loaded rules of pg_hba.conf](access/host-rules-after-backend-crash.md)
- [A member of pg_read_all_data could read the rules of pg_hba.conf](access/host-rules-read-by-pg-read-all-data.md)
- [The table of host rules kept default privileges](access/host-rules-table-privileges.md)
- [pg_stats showed values that a policy hides](access/index-statistics-show-hidden-rows.md)
- [Invalid bytes in a catalog stopped all replicas](access/invalid-catalog-bytes.md)
- [A client logged in with another role's password in a LATIN1 database](access/login-name-encoding.md)
- [A table that loses its key in an inaccessible schema rejects updates](access/lost-key-in-inaccessible-schema.md)
- [Many revocations on built-in objects stalled a replica](access/many-builtin-revocations.md)
- [More catalog changes applied to an older snapshot](access/missing-additions.md)
- [Two gaps in the privileges on parameters and system columns](access/narrow-privileges-of-proxies-and-new-owners.md)
- [ADMIN OPTION and privileges on system columns and parameters were missing](access/narrow-privileges.md)
- [A comment in postgresql.conf made replicas refuse logins](access/overridden-setting-in-edited-file.md)
- [One huge role setting stopped all replicas](access/oversized-role-settings.md)
- [An owner's code ran in the store, as its superuser or with write access](access/owner-code-in-store.md)
- [A table's owner ran code as the primary's superuser](access/owner-code-on-primary.md)
- [A password change between two relays' upgrades never reached replicas](access/password-change-during-upgrade.md)
- [A policy filtered rows by the store's xmin](access/policy-with-transaction-column.md)
- [Privilege functions applied a later grant to an older snapshot](access/privilege-function-and-later-grant.md)
- [Moving a privilege to a group denied it for a moment](access/privilege-moved-to-group.md)
- [A privilege of one role ended the transactions of a pool's other roles](access/privilege-of-another-role.md)
- [A superuser's member broke an empty ACL, and made policies end all readers](access/proxy-side-effects.md)
- [Revoked built-in functions had public copies](access/public-copies-of-revoked-functions.md)
- [A quoted name in a pg_hba.conf list became a keyword](access/quoted-name-in-host-rule-list.md)
- [The reader's password showed in pg_stat_statements](access/reader-password-in-statistics.md)
- [Replicas ignored a new host rule while `postgresql.conf` had a mistake](access/reload-without-a-load-time.md)
- [A replaced built-in function needs privileges on others](access/replaced-function-needs-privileges.md)
- [A REVOKE showed before the membership that replaced it](access/revocation-before-membership.md)
- [A REVOKE that awaited a synchronous standby was reordered](access/revoke-awaiting-standby.md)
- [Three attributes of roles were always false](access/role-attributes.md)
- [A role that was set before a demand was not checked again](access/role-before-later-demand.md)
- [Role changes beside an open one blocked all reads](access/role-changes-beside-open-one.md)
- [pg_roles.rolconfig differed from the primary's](access/role-configuration.md)
- [A role escaped the check at a later demand](access/role-of-any-origin.md)
- [On pgoutput, a revoked role read rows that were written later](access/role-order-on-pgoutput.md)
- [A scan's check for users' code could race DDL](access/scan-races.md)
- [SET ROLE ignored the demand](access/set-role-demand.md)
- [Series of GRANT, TRUNCATE or ANALYZE raise staleness on pgoutput](access/staleness-during-catalog-series.md)
- [A short transaction timeout deleted a store](access/store-timeout-deleted-store.md)
- [A GRANT in a subtransaction had a materialized view copied](access/subtransaction-grant-on-materialized-view.md)
- [Privileges on types were not followed](access/type-privileges.md)
- [Three kinds of REVOKE were not followed](access/unfollowed-revocations.md)
- [An edit that the primary had not loaded was followed](access/unloaded-settings.md)
- [A revoked built-in function failed unrelated queries](access/verification-privileges.md)
- [Verify reported two spellings of a setting as a difference](access/verify-setting-spelling.md)

## Apply

- [Most errors of apply started a seed at once](apply/apply-error-retries.md)
- [A slow row statement in a large batch stalled apply for up to 30 s](apply/bounded-batches.md)
- [VACUUM FULL of a catalog beside a savepoint stopped the decoder](apply/catalog-rewrite-beside-savepoint.md)
- [A lagging worker rolled back its segments for a short second pass](apply/conflict-late-in-a-step.md)
- [A schema change missed a description that another session was updating](apply/description-missed-during-update.md)
- [The fallback for equal keys divided a shadow table's rows in two ways](apply/equal-keys-beside-shadow-table.md)
- [The test of 64 workers ran at most nine](apply/handoff-test-with-few-workers.md)
- [Rows kept an earlier transaction's identity value](apply/identity-update-without-a-lock.md)
- [Apply compared keys unlike their index](apply/key-equality-of-the-index.md)
- [Equal rows of a keyless table counted as different if an array once had a NULL](apply/keyless-array-flags.md)
- [Keyless deletes took half as much CPU time again](apply/keyless-delete-called-the-guarded-age.md)
- [A keyless delete took a similar row, or missed an identical one](apply/keyless-delete-of-a-similar-row.md)
- [Each delete of a keyless row sorted all its duplicates](apply/keyless-duplicates.md)
- [Packed 64-bit IDs made a keyless table's updates quadratic](apply/keyless-packed-ids.md)
- [A keyless table was scanned once for each deleted row](apply/keyless-row-lookup.md)
- [A catch-up replaced a load's generated values without comparing them](apply/load-with-dropped-generated-values.md)
- [A burst in a drained job queue stalled every table](apply/lookup-in-drained-table.md)
- [A lost file of pg_twophase made part of a commit visible](apply/lost-prepared-transaction.md)
- [One commit stalled apply for 4 s for each slow table](apply/many-slow-tables.md)
- [Changes that merged into another kind kept every batch small](apply/merged-changes-unmeasured.md)
- [A removed socket stalled a replica whose apply had failed](apply/removed-socket-after-apply-failure.md)
- [Rolled-back DDL during a deferral stalled apply](apply/rolled-back-ddl-during-deferral.md)
- [The limit on row statements cancelled a backlog of small commits](apply/row-limit-for-batches.md)
- [Unpublished rows preceded the error of an isolation reset](apply/rows-before-snapshot-check.md)
- [A savepoint in another database stopped a new decoder](apply/savepoint-in-other-database.md)
- [The shadow table of a rewrite compared keys with their old collation](apply/shadow-table-with-old-collation.md)
- [Pending rows with a costly index stalled all tables](apply/slow-pending-rows.md)
- [A stream missed a CLUSTER, and no Stream Abort showed it](apply/stale-catalog-without-stream-abort.md)
- [Readers and login triggers used deferred tables](apply/stale-deferred-table.md)
- [A stream of transaction 0 started a new log](apply/stream-of-transaction-zero.md)
- [system_user was NULL in a parallel worker](apply/system-user-in-parallel-worker.md)
- [A loop of TRUNCATE and INSERT stalled all tables](apply/truncate-loop.md)
- [Privileges on types stalled apply](apply/type-privileges-stall.md)

## Capture

- [An aggregate replaced without event triggers kept its definition](capture/aggregate-replaced-without-triggers.md)
- [An event trigger with ENABLE ALWAYS failed capture's ALTER PUBLICATION](capture/always-enabled-event-trigger.md)
- [Temporary tables delayed heartbeats](capture/audit-of-temporary-columns.md)
- [Teardown in a restored dump dropped a running relay's slot](capture/claim-from-another-server.md)
- [A command in an early event trigger reordered columns](capture/commands-in-early-event-triggers.md)
- [Commits after a change of an event trigger were visible](capture/commits-after-event-trigger-change.md)
- [A second command without an event trigger hid a conversion](capture/conversion-before-untriggered-command.md)
- [Later commands hid a conversion, and audits skipped four catalogs](capture/conversion-evidence.md)
- [DDL right after EXPLAIN ANALYZE CREATE TABLE AS caused a seed](capture/ddl-after-explain-analyze.md)
- [Teardown and repairs dropped a user's views and columns](capture/dropped-dependent-objects.md)
- [Nodes returned to a former primary after a dump was restored elsewhere](capture/former-primary-of-another-system.md)
- [Teardown left two functions of bbbd2b3](capture/functions-left-by-teardown.md)
- [A GRANT failed beside a change of a replica identity](capture/grant-beside-identity-change.md)
- [A GRANT waited for a table that it did not name](capture/grant-waited-for-other-tables.md)
- [A second command hid a rewrite without event triggers](capture/hidden-rewrite.md)
- [JIT compilation delayed preflight and each start of a relay](capture/jit-delayed-preflight.md)
- [A monitoring session kept relays from repairing the set-up](capture/monitoring-delayed-repair.md)
- [An object was lost if it reused the name of one that was dropped without capture](capture/name-reused-after-uncaptured-drop.md)
- [A function, type or view without an event trigger caused a seed](capture/objects-created-without-triggers.md)
- [Users' publications and dumps include Slipstream's objects](capture/objects-in-publications-and-dumps.md)
- [Options for open issues of capture](capture/open-capture-issues.md)
- [A relay repaired its objects in the middle of a paused restore](capture/paused-restore.md)
- [A probe covered a commit that had not sent its invalidations](capture/probe-before-invalidation.md)
- [An open transaction locked the publication](capture/publication-lock.md)
- [A new publication failed the updates of a busy table](capture/publication-of-a-busy-table.md)
- [A migration in one query string took quadratic time](capture/quadratic-migration-script.md)
- [A rolling upgrade from d656498 lost a password change](capture/relay-of-the-first-release.md)
- [Statements that can still fail on the primary](capture/remaining-failures-on-the-primary.md)
- [pg_repack of a whole database caused a seed](capture/repack-of-capture-tables.md)
- [REINDEX of a catalog was the deadlock victim of a repeated set-up](capture/repeated-setup-deadlock.md)
- [A replaced `_RETURN` rule was not captured](capture/replaced-view-rule.md)
- [A restore went unnoticed after a commit without a time](capture/restore-after-optional-commit.md)
- [A restore by sections failed](capture/restore-by-sections.md)
- [A relay repaired in the middle of a restore](capture/restore-with-inserts.md)
- [pg_restore --role stopped replication for good](capture/restore-with-role.md)
- [A restored primary went unnoticed](capture/restored-primary.md)
- [The capture's locks made a user's write a deadlock victim](capture/role-catalog-deadlock.md)
- [pg_get_serial_sequence was NULL](capture/serial-sequences.md)
- [Overlapping SERIALIZABLE migrations failed, or made replicas seed](capture/serializable-migrations.md)
- [A session kept the text of a long query](capture/session-kept-query-text.md)
- [SET UNLOGGED failed after comments and constants that look like a command](capture/set-unlogged-after-misleading-text.md)
- [SET UNLOGGED failed where capture did not find its table](capture/set-unlogged-in-routines.md)
- [SET UNLOGGED failed on the primary](capture/set-unlogged-statements.md)
- [A repeated set-up that needed over 10 s never finished](capture/set-up-within-poll-timeout.md)
- [A slow audit prevented all heartbeats](capture/slow-audit-blocks-heartbeats.md)
- [Creating a table read the deleted rows of earlier staged tables](capture/staging-publications-in-rotation.md)
- [A database at its connection limit failed teardown](capture/teardown-beside-closed-database.md)
- [Teardown made running DDL fail](capture/teardown-beside-ddl.md)
- [teardown and repairs could fail pg_dump --jobs](capture/teardown-beside-dump.md)
- [teardown dropped the slot of a template database](capture/teardown-beside-template-database.md)
- [Teardown dropped the slots of another database's relays](capture/teardown-of-unreadable-database.md)
- [Teardown left the publication](capture/teardown-without-schema.md)
- [Three changes were noticed late or never](capture/unnoticed-changes.md)
- [A change without event triggers left old answers fresh](capture/untriggered-change-served-as-fresh.md)
- [Users' event triggers ran inside set-up](capture/user-event-triggers-in-set-up.md)
- [Set-up and teardown dropped users' data](capture/users-objects-in-own-schema.md)
- [A member of pg_write_all_data made every replica seed](capture/writes-to-capture-tables.md)

## Definitions

- [Queries resolved to other overloads when a replica lacked an extension](definitions/absent-extension-members.md)
- [ADD COLUMN made keyless partitions unreadable](definitions/added-column-of-keyless-partitions.md)
- [A seed refused a view on a function whose row type had grown](definitions/aliases-of-added-columns.md)
- [An operator before a quoted name counted as dynamic SQL](definitions/ampersand-before-quoted-name.md)
- [ANALYZE hid the indexes of partitioned tables](definitions/analyze-hid-partitioned-indexes.md)
- [A word at the start of an array element escaped the check of generated values](definitions/array-element-escapes-row-check.md)
- [A background index build lost an extension's operators](definitions/background-index-operators.md)
- [A cached plan missed a partition's guard](definitions/cached-plan-misses-guard.md)
- [A cast or operator that left its extension caused a seed](definitions/cast-that-leaves-its-extension.md)
- [A seed omitted casts and C functions that were added to an extension](definitions/casts-added-to-extensions.md)
- [An exception handler hid the errors of placeholders and of file functions](definitions/caught-placeholder-error.md)
- [Ten commands on a table with 365 partitions stalled all reads](definitions/column-ddl-on-many-partitions.md)
- [A column or keyword inherited the demand of a view](definitions/column-inherits-demand-of-view.md)
- [DDL after columns that fired no event trigger caused a seed](definitions/columns-without-event-triggers.md)
- [An index on a part of a composite key made apply quadratic](definitions/composite-key-lookup.md)
- [DROP INDEX CONCURRENTLY needed a relay](definitions/concurrent-identity-index-drop.md)
- [Network outages used up the primary's connections](definitions/connections-left-by-partitions.md)
- [An earlier command of its transaction hid a conversion](definitions/conversion-after-own-command.md)
- [DETACH PARTITION or VACUUM FULL hid a conversion](definitions/conversion-before-detach.md)
- [A view with CYCLE marks was refused, and two errors did not name replication](definitions/cycle-marks-and-unreplicated-kinds.md)
- [Dropping a default that only a partition had, while adding a column, caused a seed](definitions/default-of-a-child-only.md)
- [information_schema omitted a domain's default](definitions/default-of-domain.md)
- [A default operator class was ignored for computed values](definitions/default-operator-class-on-computed-values.md)
- [Definitions that could not be loaded stopped all reads](definitions/definition-load.md)
- [Apply kept the table definitions of a replaced store](definitions/definitions-of-replaced-store.md)
- [A loop of grants, columns, labels or indexes took quadratic time](definitions/descriptions-by-command.md)
- [ADD COLUMN of a domain filled old rows differently on replicas](definitions/domain-column-in-old-rows.md)
- [A domain's NOT NULL failed hard under ON ERROR](definitions/domain-not-null-under-on-error.md)
- [Dropping an expression and its source column forced a seed](definitions/dropped-expression-and-source.md)
- [SET EXPRESSION on an indexed column of a partitioned table forced a seed](definitions/expression-of-indexed-partitions.md)
- [SET EXPRESSION with the earlier text was skipped](definitions/expression-with-reused-text.md)
- [A generated column on `ll_to_earth` refused its table](definitions/extension-function-needs-search-path.md)
- [Moving an extension away from its prerequisite caused a seed](definitions/extension-moves-from-prerequisite.md)
- [An extension's script was described before it had finished](definitions/extension-script-described-too-early.md)
- [Extensions with hooks, fatal scripts and their own roles](definitions/extensions-with-hooks.md)
- [An index that only the store evaluates forced a seed](definitions/failing-index-expressions.md)
- [Objects failed permanently if they arrived before an extension's rows](definitions/failures-before-extension-table-is-copied.md)
- [A function that was added to an extension was missing or outdated](definitions/function-added-to-extension.md)
- [A new type of a generated column made replicas compute its old values again](definitions/generated-column-type-change.md)
- [A generated column with a JSON constructor caused a seed](definitions/generated-json-with-cast.md)
- [Generated values differed under other libraries](definitions/generated-values-and-libraries.md)
- [A prepared query was refused for a partition that it would skip](definitions/generic-plan-and-unreadable-partition.md)
- [A view that grouped by a new primary key was refused permanently](definitions/grouping-by-unbuilt-key.md)
- [Hash partitioning by a container of an enum missed rows](definitions/hash-partition-by-nested-enum.md)
- [Rows that waited for a new key index passed a change of their types](definitions/held-rows-and-type-changes.md)
- [Views with huge constants made a replica refuse every read](definitions/huge-definitions.md)
- [A deleted row kept an index from being replicated](definitions/index-after-deleted-row.md)
- [A background build ran on the table that had taken the name](definitions/index-build-on-renamed-table.md)
- [Index builds inside a commit stalled all tables](definitions/index-builds-in-a-commit.md)
- [An index was built with an outdated plan of its function](definitions/index-built-with-cached-plan.md)
- [A migration queued behind a concurrent index command made replicas seed](definitions/index-command-beside-migration.md)
- [An index with an extension's operator was lost to an overload](definitions/index-lost-to-overload.md)
- [A label's rename lost an index that was built later](definitions/index-text-after-label-rename.md)
- [The rename of a function made replicas lose its indexes](definitions/index-text-after-rename.md)
- [Indexes and generated columns were computed under apply's settings](definitions/input-settings-in-expressions.md)
- [An integer key with oid_ops made mass updates slow](definitions/integer-key-with-oid-operator-class.md)
- [A box with inverted corners had another value on replicas](definitions/inverted-box.md)
- [Each added column made the replica read all earlier ones](definitions/joined-additions.md)
- [Joined additions reordered a child's columns](definitions/joined-columns-order.md)
- [Some key types and collations made each update force a seed](definitions/key-comparison-types.md)
- [Dropping the leftover of an interrupted REINDEX refused its table](definitions/leftover-of-interrupted-reindex.md)
- [Every load with a composite type that was ever altered was copied](definitions/load-after-composite-change.md)
- [Commands skipped remote replicas with the default admin address](definitions/loopback-admin-url.md)
- [Loops of DDL in one transaction stalled all tables](definitions/mass-ddl.md)
- [A function's repeated `min_lsn` was not confirmed](definitions/min-lsn-reassigned-in-function.md)
- [A new partition ended an older transaction that read its parent](definitions/new-partition-and-older-reader.md)
- [LISTEN and NOTIFY worked inside DO and functions](definitions/notify-inside-code.md)
- [An old default kept the labels and attributes of the relay's first start](definitions/old-default-with-changed-type.md)
- [Indexes kept their entries after the definitions that they compute had changed](definitions/outdated-index-entries.md)
- [A huge definition could not be described](definitions/oversized-definitions.md)
- [A command on a column overwrote the evidence of its rewrite](definitions/overwritten-command-id.md)
- [A seed failed if a table's owner could not plan its index](definitions/owner-cannot-plan.md)
- [Outdated parameter types passed in three more ways](definitions/parameter-types-in-every-protocol.md)
- [A new partition beside a change of a type forced a seed](definitions/partition-beside-type-change.md)
- [A transaction with 1,000 partition commands stalled all reads](definitions/partition-loops.md)
- [Pruning skipped a refused partition](definitions/partition-violation-and-pruning.md)
- [A partitioned default partition was copied after a detach](definitions/partitioned-default-after-detach.md)
- [NOT LEAKPROOF on a built-in function was ignored](definitions/planner-properties-of-builtins.md)
- [PostGIS values changed on their way to a replica](definitions/postgis-values.md)
- [A function that sets client_min_messages was refused beside the word xmin](definitions/quiet-function-beside-xmin.md)
- [A table stayed refused after SET EXPRESSION had removed the cause](definitions/refusal-after-set-expression.md)
- [A refusal outlasted its cause in another object](definitions/refusal-outlasts-its-cause.md)
- [A rename stalled apply if many indexes named the object](definitions/rename-with-many-indexes.md)
- [A new partition that its transaction renamed read as empty](definitions/renamed-new-partition.md)
- [Multirange types and range constructors had wrong names](definitions/renamed-range-parts.md)
- [The upgrade from bbbd2b3 made replicas seed](definitions/renumbering-and-row-indexes.md)
- [A repeated query ran dblink twice](definitions/repeated-dblink.md)
- [Many commands on one object in one transaction took quadratic time](definitions/repeated-descriptions.md)
- [A replica-only index with a name that the primary starts to use](definitions/replica-index-names.md)
- [Operator commands missed replicas that were not subscribed](definitions/replicas-missing-from-commands.md)
- [The check of generated columns' inputs matched too much and too little](definitions/row-check-inputs.md)
- [A composite type that changed beside an uncommitted user gave wrong values](definitions/row-type-change-beside-new-user.md)
- [Altering a composite type that a foreign table used forced a seed](definitions/row-type-in-foreign-table.md)
- [A seed refuses a table whose added defaults make a row too large](definitions/row-with-large-added-defaults.md)
- [An unchanged type of a generated column stalled all tables](definitions/same-type-of-generated-column.md)
- [Three kinds of DDL caused a seed](definitions/seeds-after-accepted-ddl.md)
- [A separate Parse used stale definitions](definitions/separate-parse.md)
- [More generated columns depended on their writer's settings](definitions/setting-dependent-generated-columns.md)
- [SHOW hid the operator's default staleness, and four exceptions that stay](definitions/stated-exceptions-of-access.md)
- [A commit repeated work that its own transaction had discarded](definitions/superseded-work.md)
- [A text search change beside a writer gave a wrong generated value](definitions/text-search-change-beside-writer.md)
- [More expressions depended on apply's time zone](definitions/time-zone-expression-forms.md)
- [A tsquery constant was regrouped](definitions/tsquery-constants.md)
- [A type change above a generated child column caused a seed](definitions/type-change-above-generated-child.md)
- [Postponed rows passed a change of a type that their transaction had created](definitions/type-change-in-creating-transaction.md)
- [ADD COLUMN ended readers that only had the table's word](definitions/type-marks-too-wide.md)
- [A scale that was changed in the catalog padded old values](definitions/type-modifier-in-catalog.md)
- [A geography column with another SRID than 4326 was refused](definitions/type-modifier-needs-extension-table.md)
- [A label's rename caused a seed beside a type with a longer name](definitions/type-name-prefix.md)
- [A typed table lost its type](definitions/typed-table.md)
- [ltree and cube as pg_upgrade leaves them forced a seed at each write](definitions/types-without-binary-format.md)
- [An index that was left to a catch-up was never filled](definitions/unfilled-key-indexes.md)
- [A view with an xmin column was refused as a whole](definitions/unused-xmin-column.md)
- [A domain's constraint ran without a snapshot or verification](definitions/user-type-in-setting.md)
- [verify ignored casts and parentheses in definitions](definitions/verify-casts-and-grouping.md)
- [verify passed on differing definitions](definitions/verify-definition-details.md)
- [An xml constant lost its declaration](definitions/xml-constants.md)
- [A composite constant with xml was refused](definitions/xml-in-composite-constant.md)

## Gateway

- [Apply's sessions used up the clients' connection slots](gateway/apply-takes-client-slots.md)
- [A binary parameter of set_config was refused](gateway/binary-demand-parameter.md)
- [A cast of an earlier enum label failed after `ADD VALUE`](gateway/cast-of-an-earlier-label.md)
- [A transaction's first query used definitions from before its snapshot](gateway/catalog-cache-after-begin.md)
- [An exception handler hid a guard's error](gateway/caught-guard-error.md)
- [Replacing a view with a quoted name ended unrelated readers](gateway/changed-quoted-names.md)
- [A policy with inet_client_addr() read a file for each row](gateway/client-address-for-each-row.md)
- [system_user was NULL, and a SECURITY DEFINER function saw no client addresses](gateway/client-identity-functions.md)
- [The name of a closed held cursor needed no snapshot](gateway/closed-held-cursor-name.md)
- [A demand in a combined startup option was lost](gateway/combined-startup-options.md)
- [A notice showed unpublished rows after SET ... TO DEFAULT](gateway/computed-isolation-reset.md)
- [Computed SQL escaped the checks by name](gateway/computed-names.md)
- [An older snapshot converted values to a later type](gateway/conversion-on-old-snapshot.md)
- [Some DDL ended every running transaction](gateway/ddl-that-ends-all-readers.md)
- [Statements reached deferred objects without their names](gateway/deferred-objects-without-a-name.md)
- [A function lost its demand if no parenthesis followed an ASCII word](gateway/demand-of-non-ascii-function.md)
- [sslnegotiation=direct failed with an obscure error](gateway/direct-tls.md)
- [The documents contradicted each other](gateway/document-contradictions.md)
- [A view hid what its extension's function does](gateway/effects-by-oid.md)
- [A later assignment or a handler erased a demand](gateway/erased-demands.md)
- [A function's error came from a snapshot that missed its demand](gateway/error-from-stale-snapshot.md)
- [set_config with an escape took the snapshot](gateway/escapes-in-set-config.md)
- [Reads got 25001 on stores of 14 and 15 after pg_export_snapshot was replaced](gateway/export-of-a-later-snapshot.md)
- [A fetch in a function lost the demands of its cursor](gateway/fetch-in-function.md)
- [DDL after a Parse and Flush failed the next query](gateway/flushed-parse.md)
- [A function's demand was guessed from words](gateway/function-demand-by-words.md)
- [A first query was not repeated if its function had gained a trait](gateway/function-gains-a-trait.md)
- [A short function could take an exclusive table lock](gateway/function-takes-table-lock.md)
- [What the trace and the list of unavailable objects missed](gateway/gaps-of-the-trace.md)
- [The gateway's own commands needed the client's privileges on built-in functions](gateway/gateway-calls-revoked-functions.md)
- [A narrow client encoding let a handler hide a refusal](gateway/handler-and-client-encoding.md)
- [Handlers and catalogs hid objects of kinds that are never replicated](gateway/handler-hides-unreplicated-kinds.md)
- [A WITH HOLD cursor escaped all checks](gateway/held-cursor-checks.md)
- [An exception handler hid the refusal of an advisory lock](gateway/hidden-advisory-lock-refusal.md)
- [A raised client_min_messages still hides a computed xmin](gateway/hidden-trace.md)
- [Idle timeouts ended a busy session](gateway/idle-timeouts.md)
- [Idle timeouts ended a session that kept pinging](gateway/idle-timers-without-backend-message.md)
- [Older readers saw a later rename or dropped cast](gateway/implicit-uses-without-a-name.md)
- [An imported snapshot bypassed a guard](gateway/imported-snapshot-plan.md)
- [A pause of a replica closed a session that was owed a `40001`](gateway/interrupted-session-after-pause.md)
- [A new enum label ended readers that had its word as an identifier](gateway/label-equal-to-an-identifier.md)
- [A first query with large messages was not repeated](gateway/large-first-query.md)
- [The gateway repeated or continued work that no rollback undoes](gateway/lasting-effects.md)
- [A cancel request hit a later statement](gateway/late-cancel-request.md)
- [A later demand counted from the wrong time](gateway/later-demand.md)
- [The gateway refused logins that the primary accepts](gateway/logins-that-the-primary-accepts.md)
- [A cancel request was lost between statements](gateway/lost-cancel-request.md)
- [A portal of SHOW was lost at the first query](gateway/lost-settings-portal.md)
- [SJIS hid names from the gateway](gateway/multibyte-client-encoding.md)
- [An older snapshot accepted a new enum label](gateway/new-label-on-old-snapshot.md)
- [A notice revealed rows before its query's conflict](gateway/notice-before-conflict.md)
- [A sequence's value was below that of a visible row](gateway/old-sequence-value.md)
- [Preparing a write failed](gateway/preparing-a-write.md)
- [One idle reader kept a table unreadable for all](gateway/reader-blocks-catch-up.md)
- [Idle readers delayed a migration once for each table](gateway/readers-of-many-altered-tables.md)
- [A cursor stayed usable after a refused FETCH](gateway/refused-fetch.md)
- [A statement ran without a published snapshot](gateway/replaced-prepared-statement.md)
- [A requirement that a domain's check stated during PREPARE was ignored](gateway/requirement-of-an-analysis.md)
- [A caller erased its helper's demand](gateway/restored-demand.md)
- [A query held the locks of an earlier transaction](gateway/retained-block-locks.md)
- [A busy session's first query was not repeated](gateway/retained-block-not-repeated.md)
- [A transaction that returned to the default staleness read rows of any age](gateway/return-to-default-staleness.md)
- [Schema dumps succeeded with omissions, and a copied query turned off the guards](gateway/schema-dump-checks.md)
- [Additions ended unrelated readers](gateway/scope-of-additions.md)
- [Refused catalogs failed the description of an ordinary table](gateway/security-labels-join-refused-catalogs.md)
- [A semicolon in a comment changed a result](gateway/semicolon-in-simple-query.md)
- [A call that set a session's demand failed its transaction](gateway/session-demand-of-first-call.md)
- [A local value hid a session's new demand](gateway/session-demand-under-local-value.md)
- [A client that read a result slowly got an idle timeout](gateway/slow-client-idle-timeout.md)
- [A policy on ssl_is_used() hid all rows](gateway/sslinfo-describes-the-socket.md)
- [The gateway misjudged whether max_staleness was stated](gateway/stated-staleness.md)
- [PREPARE and FETCH from a held cursor took a snapshot](gateway/statements-without-snapshot.md)
- [`--store-setting slipstream.max_staleness` was ignored](gateway/store-setting-of-the-gateway.md)
- [Dynamic SQL failed for a client with a narrower encoding](gateway/trace-in-client-encoding.md)
- [The trace's message level stayed in the session](gateway/trace-message-level.md)
- [The trace slowed EXECUTE with large values](gateway/trace-of-large-parameters.md)
- [Transient settings were reported to the client](gateway/transient-parameter-status.md)
- [What is known about the unexplained errors and slow recoveries](gateway/unexplained-faults.md)
- [A reader that ignored signals stalled apply](gateway/uninterruptible-reader.md)
- [A function with a handler was refused for a demand that it did not make](gateway/untaken-demand-beside-handler.md)
- [A terminated session kept its connection](gateway/unwatched-sockets.md)
- [After an upgrade, a handler still hid a default operator class](gateway/upgraded-store-lacks-operator-class.md)
- [A word in a comment prevented the repetition of a query](gateway/words-taken-for-commands.md)

## Operations

- [A connection was used before it was checked](operations/connection-checks.md)
- [Bad values gave exit status 1](operations/exit-status-of-bad-values.md)
- [DDL during a relay's upgrade made every replica seed](operations/function-language-at-upgrade.md)
- [Two kills during its start deleted an intact store](operations/killed-store-start.md)
- [Any local account could run the operator's commands](operations/local-accounts-without-a-token.md)
- [Aggregates lost their moving-aggregate mode](operations/moving-aggregate.md)
- [A restart of an old relay during a rolling upgrade made replicas reject every login](operations/old-relay-restarted-during-upgrade.md)
- [preflight passed a primary that cannot work](operations/preflight-omissions.md)
- [A locked table blocked preflight and a new relay](operations/preflight-waited-for-table-lock.md)
- [preflight passed although relays used every slot](operations/preflight-without-free-slot.md)
- [Each secret file had its own reader](operations/secret-files.md)
- [A relay's upgrade failed a parallel dump](operations/upgrade-beside-parallel-dump.md)
- [The first relay that is upgraded from d656498 waits for a dump or DDL](operations/upgrade-from-d656498-waits.md)
- [`verify` reported a difference for a name that only the newer store quotes](operations/verify-with-newer-keywords.md)

## Relay

- [Rows preceded a catalog write that awaited a synchronous standby](relay/catalog-write-awaiting-standby.md)
- [A commit's timestamp doubled as a marker](relay/commit-time-as-marker.md)
- [A lossy failover made a wal relay discard its log](relay/decoder-checkpoint-after-fork.md)
- [A following relay adopted another database](relay/following-relay-adopted-other-database.md)
- [A replica forgot that its store was wrong](relay/forgotten-wrong-store.md)
- [Nodes returned to a former primary with the same timeline number](relay/former-primary-on-equal-timeline.md)
- [Nodes returned to a former primary](relay/former-primary.md)
- [A relay's restart beside a gap caused a seed](relay/gap-during-relay-restart.md)
- [Large objects delayed heartbeats](relay/large-objects-delay-heartbeats.md)
- [A replica served commits that it knew were lost](relay/lost-commits-served-without-a-seed.md)
- [A mark that a change of relay skipped](relay/marks-after-relay-change.md)
- [A relay missed a restart of the primary](relay/missed-restart-of-primary.md)
- [Prepared writes differed from a standby's](relay/prepared-write-regressions.md)
- [One start with an address of a promoted clone disabled a replica for good](relay/promoted-clone.md)
- [`status` called the new primary a ready standby](relay/promoted-host-in-status.md)
- [Two errors of the read-only mode differed from a standby's](relay/read-only-mode-errors.md)
- [A relay refused connections while its certificate was replaced](relay/relay-certificate-replacement.md)
- [Following relays followed each other for good](relay/relay-cycle.md)
- [An upgraded relay was ready before its set-up](relay/relay-ready-before-set-up.md)
- [Replicas refused their primary after a relay's start with a clone's DSN](relay/relay-with-dsn-of-clone.md)
- [One start of a relay with the wrong database made replicas seed](relay/relay-with-wrong-database.md)
- [A relay could still release a synchronous commit](relay/release-of-a-waiting-commit.md)
- [A node did not recover from the removal of its own directories](relay/removed-directories.md)
- [A replica moved to the relay of a former primary](relay/replica-moved-to-relay-of-former-primary.md)
- [A restart of the primary moved the fleet to another system](relay/restart-moved-fleet-to-other-system.md)
- [After a restore, a replica waited for a paused relay](relay/restore-beside-paused-relay.md)
- [A relay that was upgraded during a dump wrote no heartbeats](relay/set-up-during-dump.md)
- [A running relay's slot was dropped or taken](relay/slot-ownership.md)
- [A slow job filled the relay's disk for good](relay/slow-job-filled-the-disk.md)
- [Relays blocked a smart shutdown, and no node reported a retired relay's slot](relay/smart-shutdown-and-retired-slots.md)
- [A relay acknowledged synchronous commits](relay/synchronous-acknowledgment.md)
- [A relay that had been down followed the former of two primaries](relay/two-primaries-after-absence.md)
- [An INSERT that awaited a synchronous standby made replicas stale](relay/visible-change-before-waiting-commit.md)
- [A hold and a turn to seed that never ended](relay/waits-that-need-another-node.md)

## Router

- [Canceled and abandoned requests ran, or ran again](router/canceled-requests-ran.md)
- [A confirmed `min_lsn` was refused during an outage](router/confirmed-min-lsn-refused.md)
- [A router kept replacing its connections](router/connection-churn.md)
- [The router's connections outlived a partition](router/connections-outlive-partitions.md)
- [A crashing query with wide rows reached four stores](router/crashing-query-reached-four-stores.md)
- [A DELETE by ctid removed another row](router/ctid-of-another-server.md)
- [Backends had other defaults than their session's login, and a disabled role kept writing](router/defaults-and-revocations.md)
- [Ended transactions kept a pool full](router/ended-transactions-kept-their-slots.md)
- [A migration ended sessions that had written other tables](router/export-waited-for-a-migration.md)
- [A READ ONLY transaction saw two states after it fell back](router/fallback-has-two-snapshots.md)
- [A function's write was acknowledged, but a replica had run it](router/hidden-writes-run-on-replica.md)
- [The router ignored `channel_binding` and `require_auth`](router/ignored-channel-binding.md)
- [A parameter above 1 MiB kept a write on a replica](router/large-bind-stays-on-replica.md)
- [A write waited for each silent host in turn](router/logins-on-silent-hosts.md)
- [Sessions were pinned for other sessions' code](router/needless-pins.md)
- [A notification was written into the middle of a row](router/notification-inside-a-row.md)
- [The allowlist moved three ordinary reads to the primary](router/ordinary-reads-moved-to-primary.md)
- [An overridden default returned on the next backend](router/overridden-default-returned.md)
- [Cached plans and compiled functions kept another client's values](router/plans-of-other-clients.md)
- [A policy on the client's address gave one session two row sets](router/policy-sees-router-address.md)
- [An application's pool missed its own writes](router/pool-misses-its-writes.md)
- [The reset query of a pool needed the primary](router/pool-reset-needs-primary.md)
- [A prepared constant gets the formats of the end of its request (open)](router/prepared-constant-has-later-formats.md)
- [An upgraded replica ended the sessions of a router of 4bb018a](router/previous-router-lost-sessions.md)
- [A backend of the primary kept one client's state for the next](router/primary-backend-passed-to-next-client.md)
- [A read after a write was refused at once after a restart](router/read-after-restart-refused-at-once.md)
- [A read went backwards on a primary with a synchronous standby](router/read-went-backwards-on-primary.md)
- [Reads failed although another replica could answer](router/reads-gave-up-too-early.md)
- [A router read from a former primary's replica, and from another installation](router/reads-of-another-history.md)
- [A replica's refusal arrived before the probe that showed its fault](router/refusal-before-the-next-probe.md)
- [The statements after a refused BEGIN committed one by one](router/refused-begin-autocommits.md)
- [A relay forgot commits that awaited a synchronous standby](router/relay-forgot-commits-that-await-a-standby.md)
- [A repeated read skipped the allowlist](router/repeated-read-skips-allowlist.md)
- [A replica described itself to the primary's clients](router/replica-describes-the-server.md)
- [Restoring a statement took the snapshot before a LOCK](router/restoration-took-an-early-snapshot.md)
- [A restored CALL could not commit](router/restored-procedure-could-not-commit.md)
- [A restored statement returned values of other types](router/restored-statement-had-other-types.md)
- [The router kept the primary's former certificate authority](router/rotated-authority-of-primary.md)
- [The router dropped statements that PostgreSQL keeps](router/router-dropped-valid-statements.md)
- [Two routers could take all connections of the primary](router/routers-took-all-connections.md)
- [SERIALIZABLE transactions committed an anomaly](router/serializable-reads-on-replica.md)
- [An open session could not write after a restart without a relay](router/session-could-never-write.md)
- [A session outlived the loss of its write](router/session-outlived-lost-write.md)
- [A session ran another statement than it had prepared](router/session-ran-another-statement.md)
- [`SET session.user_id` reached another client](router/setting-named-session.md)
- [Settings changed, or ended their session, on another connection](router/settings-that-did-not-survive-restoration.md)
- [Shared statements, computed commands and restores](router/shared-statements-and-lost-state.md)
- [An imported snapshot was that of another replica](router/snapshot-of-another-replica.md)
- [State that a definition leaves was lost or shared](router/state-behind-definitions.md)
- [A trigger of a partition or of a cascade did not pin its session](router/state-behind-partitions-and-cascades.md)
- [One prepared statement failed or delayed requests that did not use it](router/statements-failed-unrelated-requests.md)
- [Policies and views tested the primary's OIDs on a replica](router/stored-oids-in-privilege-calls.md)
- [A terminated query reported a cancellation](router/terminated-query-reports-cancellation.md)
- [A read-write transaction ran on a replica](router/transaction-continues-on-replica.md)
- [Three ways in which a routed write ran twice](router/writes-ran-twice.md)
- [Writes that the router's reading of text missed](router/writes-that-text-misses.md)
- [A router wrote to a former primary](router/writes-to-former-primary.md)

## Seeding

- [Two backfills before SET NOT NULL copied the table](seeding/backfill-before-not-null.md)
- [A catch-up waited for the copy of another table](seeding/catch-up-behind-copy.md)
- [A schema change deadlocked with its table's catch-up](seeding/catch-up-deadlock-with-schema-change.md)
- [A seed renumbered columns](seeding/column-numbers-after-seed.md)
- [Comments that `LIKE` copied were not captured](seeding/comments-copied-by-like.md)
- [Any change of a table restarted its copy](seeding/compatible-changes-during-copy.md)
- [A rejected row restarted the copies of other tables](seeding/copies-across-rejected-rows.md)
- [An open change of a type blocked the copy of every table](seeding/copy-beside-open-type-change.md)
- [A copy that began during recovery lost a backfill](seeding/copy-during-recovery.md)
- [A copy or seed took rows from a clone of the primary](seeding/copy-from-disk-copy.md)
- [A database name that is not ASCII caused a seed](seeding/database-name-encoding.md)
- [DDL at the start of a seed left a view refused, or failed the seed](seeding/ddl-at-start-of-seed.md)
- [A catch-up failed with "cannot scan NULL into *bool"](seeding/drop-during-catch-up-start.md)
- [A seed from a peer left a table empty for good](seeding/empty-table-of-a-peer.md)
- [A failed move at a clean stop deleted the only copy](seeding/failed-move-at-stop.md)
- [A statistics expression that fails for one row stopped every seed](seeding/failing-statistics-expressions.md)
- [Any role could block all seeds and copies](seeding/foreign-admission-locks.md)
- [An integer key on a table with much TOAST led to a copy](seeding/key-on-toasted-table.md)
- [A seed showed a function's later body, or never finished](seeding/later-function-body-in-seed.md)
- [A misconfiguration deleted an intact store](seeding/misconfiguration-deleted-store.md)
- [A seed used a connection beside its own ping](seeding/nan-point-search-beside-ping.md)
- [A negative NaN as an added default caused a copy and then a seed](seeding/negative-nan-default.md)
- [An enum that one transaction created, extended and used forced a seed](seeding/new-label-of-new-enum.md)
- [The only current copy of a store was deleted after two minutes](seeding/only-copy-was-reclaimed.md)
- [A paused seed on a Unix socket kept its snapshot and its locks](seeding/paused-seed-on-unix-socket.md)
- [A resumed seed from a peer duplicated a view's rows](seeding/peer-copies-into-other-blocks.md)
- [A PostGIS point with NaN coordinates became POINT EMPTY](seeding/postgis-nan-point.md)
- [A label's rename failed after SET TRANSACTION READ ONLY](seeding/read-only-label-rename.md)
- [A redefined spatial reference system kept its old projection](seeding/redefined-reference-system.md)
- [A concurrent refresh during a copy was lost with relays of both sources](seeding/refresh-during-copy-with-mixed-sources.md)
- [A rename during a seed left tables refused](seeding/rename-during-seed.md)
- [A renamed database made every replica seed](seeding/renamed-database-without-seed.md)
- [A renamed database kept its old name on replicas](seeding/renamed-database.md)
- [A resumed copy lost a refresh, a truncation or an undecodable transaction](seeding/repair-ignored-copy-requests.md)
- [resync made a table unreadable everywhere](seeding/resync-after-unfinished-replica.md)
- [resync failed while the replica built an index of its table](seeding/resync-beside-index-build.md)
- [A restart lost a requested resync](seeding/resync-lost-in-memory.md)
- [resync of several tables failed beside any partition](seeding/resync-of-several-tables.md)
- [A page writer rounded a generated column](seeding/rounded-generated-column.md)
- [One slow connection made a seed start over](seeding/seed-after-connect-timeout.md)
- [A seed made a migration the victim of a deadlock](seeding/seed-deadlocks-migration.md)
- [A seed from a peer of a newer version lost views](seeding/seed-from-newer-peer.md)
- [`--seed-method primary` resumed a seed from a peer](seeding/seed-method-resumed-a-peer.md)
- [A resumed seed or clone kept a truncated file](seeding/short-file-of-interrupted-seed.md)
- [A small table waited for the copies of large ones](seeding/small-copy-behind-long-ones.md)
- [A repair held its snapshot for a whole outage of the relays](seeding/snapshot-during-relay-outage.md)
- [A store that did not start was deleted before a seed was possible](seeding/store-deleted-without-a-source.md)
- [A store of an older major version than the primary served wrong values](seeding/store-older-than-primary.md)
- [A table copy mixed two histories](seeding/table-copy-mixed-two-histories.md)
- [Excluded tables stayed readable](seeding/table-pattern-spelling.md)
- [A file that SET TABLESPACE had copied was taken for a load](seeding/tablespace-move-taken-for-load.md)
- [A TRUNCATE ended a copy that a changed type required](seeding/truncate-after-replaced-reason.md)
- [A TRUNCATE restarted a table's copy](seeding/truncate-during-copy.md)
- [A table stayed refused after TRUNCATE had removed the rejected row](seeding/truncate-of-refused-table.md)
- [A seed never ended after a column's type had changed](seeding/type-change-between-snapshots.md)
- [One table that the primary would not read failed every seed](seeding/unreadable-table.md)
- [One value that the store cannot receive stopped the whole replica](seeding/unreceivable-values.md)
- [A client's cursor kept a refreshed view unavailable](seeding/vacuum-behind-cursor.md)
- [verify waited for an engine that had ended](seeding/verify-after-apply-restart.md)
- [verify reported an equal view with an array of arrays](seeding/verify-array-of-arrays.md)
- [verify missed the options of a membership](seeding/verify-membership-options.md)
- [verify reported a view with an outer NATURAL JOIN](seeding/verify-natural-join.md)
- [verify reported a pending detach as a difference](seeding/verify-pending-detach.md)
- [Verify reported a view with a padded ROW constructor](seeding/verify-row-constructor.md)

## Sources

- [On pgoutput, rows preceded a catalog write](sources/catalog-order-on-pgoutput.md)
- [pgoutput took a compressed NaN point for POINT EMPTY](sources/compressed-value-in-a-small-row.md)
- [What the fixes after 76adb19 cost on the main path](sources/cost-of-fixes.md)
- [A decoding error of PostgreSQL made every replica seed](sources/decoding-error-after-begin.md)
- [A delete during a load was lost](sources/delete-during-load.md)
- [The first value of a type that the WAL decoder lacks caused a seed](sources/first-undecodable-value.md)
- [An issn value lost its variant digits](sources/issn-variant-digits.md)
- [Checks that were loosened or blind](sources/loosened-checks.md)
- [A pgoutput relay retried for good if its slot's WAL was missing](sources/missing-wal-on-pgoutput.md)
- [INSERT ... ON CONFLICT lost its row when an index expression wrote](sources/nested-speculative-inserts.md)
- [A range of arrays made every seed fail](sources/range-of-arrays-blocked-the-seed.md)
- [A stored row value kept a default that the primary had lost](sources/row-value-after-a-rewrite.md)
- [The WAL decoder needed two walsenders](sources/second-walsender.md)
- [A stopped walsender is never replaced](sources/stopped-walsender.md)
- [A relay kept decoding a database whose name another had taken](sources/swapped-database.md)
- [One `TRUNCATE` stopped a relay's slot for good](sources/truncation-without-a-transaction.md)
- [Rolled-back DDL made pgoutput start a new log](sources/undecodable-transaction.md)
- [A receive function changed an array's dimensions and a geography's SRID](sources/values-changed-by-receive.md)
- [A solid and a regrouped jsonpath were sent like other values](sources/values-sent-alike.md)
- [A later command hid a catalog write from the WAL decoder](sources/write-before-later-command.md)

## Store

- [A base image kept a zeroed page](store/damage-in-image.md)
- [A truncated file of pg_xact lost committed rows](store/damaged-commit-log.md)
- [DETACH PARTITION or GRANT after VACUUM FULL copied an unchanged table](store/detach-after-vacuum-full.md)
- [`durable_lsn` fell to 0/0 after a crash](store/durable-position-after-crash.md)
- [`durable_lsn` is 0/0 for a moment after a restart](store/durable-position-after-restart.md)
- [A failing image counted as healthy](store/failing-image-reported-healthy.md)
- [A store process that hung in a futex outside apply was never detected](store/futex-hang.md)
- [A crash during a checkpoint lost a prepared transaction, and a second one brought it back](store/future-two-phase-file.md)
- [One hang counted as two resolutions](store/hang-counted-twice.md)
- [One lost file discarded an intact image](store/lost-file-discarded-image.md)
- [A lost image file went unnoticed until a clean stop deleted the only copy](store/lost-image-files.md)
- [OWNER TO or SET SCHEMA after VACUUM FULL copied an unchanged table](store/owner-change-after-vacuum-full.md)
- [REASSIGN OWNED copied a table that had an earlier VACUUM FULL](store/reassign-owned-after-rewrite.md)
- [The removal of the store's directory ended the replica](store/removed-store-directory.md)
- [The watchdog never ended a busy statement](store/row-statement-limit.md)
- [A second crash destroyed a store in memory](store/second-crash-in-memory.md)
- [A process that hung asleep outside apply was never detected](store/sleeping-store-process.md)
- [A power loss with torn writes caused a seed](store/torn-map-page.md)
- [Why a damaged disk can give wrong answers until it is detected](store/undetected-disk-damage.md)
- [A store that hung asleep or refused connections was never restarted](store/unresponsive-store.md)
- [The watchdog took the end of a store for a hang](store/watchdog-during-kill.md)
- [A clone inherited a zeroed page](store/zeroed-page-in-clone.md)

## Testing

- [An aggregate of `(*)` was missing on replicas](testing/aggregate-without-arguments.md)
- [PGREQUIREAUTH kept a replica from reaching its store](testing/authentication-variables-and-store.md)
- [A test counted cache reloads as scans of pg_attribute](testing/cache-reloads-counted-as-scans.md)
- [The chaos tests failed on two cores](testing/chaos-tests-on-two-cores.md)
- [A count of catalog rows depended on autovacuum](testing/count-of-catalog-rows.md)
- [EXECUTE of computed SQL was never repeated](testing/execute-was-not-repeated.md)
- [transaction_timeout ended a transaction that had already failed](testing/failed-transaction-timeout.md)
- [Tests that failed now and then](testing/flaky-tests.md)
- [A test assumed that a lone SET runs on a replica](testing/lagging-replica-moved-a-set.md)
- [Running large queries disconnected other sessions](testing/large-message-budget.md)
- [The test of a lost position read before the withdrawal](testing/lost-position-test-read-too-early.md)
- [Triggers that the random tests missed](testing/missed-triggers.md)
- [A prepared label rename blocked writers](testing/prepared-label-rename.md)
- [A Query after a failed Execute got a ReadyForQuery](testing/query-after-failed-execute.md)
- [The reduced limit for slow tables renewed itself](testing/reduced-limit-renewed-itself.md)
- [Eleven reproductions of earlier releases' bugs did not pass](testing/reproductions-of-earlier-releases.md)
- [Fault runs that earlier checks had left out](testing/runs-on-one-machine.md)
- [A very short timeout of the database kept nodes from connecting](testing/short-timeouts-end-connections.md)
- [The checker did not recognize an interrupted copy](testing/snapshot-of-interrupted-copy.md)
- [Tests failed when the machine paused](testing/tests-that-depend-on-speed.md)
- [Three tests checked less than they claimed](testing/tests-that-lost-their-checks.md)
- [The word "prepare" exhausted a session limit](testing/word-prepare.md)
