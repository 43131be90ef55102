# The exceptions that the documents made

An independent tester (a model) listed 28 exceptions in the manual of 76adb19. *Argued* means that the linked entry or the row gives a reason and no experiment.

| Exception | Outcome |
|---|---|
| pgoutput cannot carry the full load. | Capacity: one walsender [decodes serially](../../decisions/sources/pgoutput-reader.md). Reads are refused. |
| pgoutput decodes open transactions again. | Open. An [earlier attempt](../../decisions/sources/pgoutput-corrections.md) narrowed it, and [no new one](../capture/open-capture-issues.md) was made. |
| Recovery is unbounded on a slow disk, or with a checkpoint schedule of the user's. | Argued. Redo is at least the WAL since the last checkpoint that the disk could finish. A [stricter policy](../sources/cost-of-fixes.md#the-discarded-build) made stalls longer. Overriding the user's schedule would ignore a setting. |
| Some hangs exceed 10 s. | [Partly fixed](../store/sleeping-store-process.md). A process in an uninterruptible wait for a disk cannot be killed. |
| Unsaved work is applied again after a hang. | Argued. A crash of the store aborts every transaction that is not prepared, and [preparing more](../../decisions/apply/stream-segments.md) costs a repeated apply when a row is written twice. |
| The 60 s bound needs spare capacity. | Argued. A backlog shrinks only by the difference between the rates of apply and of writes. |
| A lost disk can take over 60 s. | Argued. A seed reads all data. A new slot [waits for open transactions](../../decisions/seeding/lost-disk.md) inside PostgreSQL. |
| A damaged disk gives wrong answers until detected. | Two kinds are fixed, and the delay is [argued](../store/undetected-disk-damage.md). |
| pgoutput misses catalog changes until the audit, and orders role changes wrongly. | Fixed for [roles](role-order-on-pgoutput.md), and for [catalogs](../sources/catalog-order-on-pgoutput.md) except for two known issues. |
| The old history is served for `max_staleness` after a failover. | Argued. A replica that is cut off cannot tell a failover from a delay. Its answer is a state of the old primary within the demanded age. Nodes no longer [return to that primary](../relay/former-primary.md). |
| A restored disk copy is detected only by a lost heartbeat. | [Fixed](../capture/restored-primary.md). |
| Replicas seed after a decoding error, or a gap beside unreachable relays. | Mostly fixed: [known errors](../sources/decoding-error-after-begin.md) copy tables, and a [gap](../relay/gap-during-relay-restart.md) waits 30 s. |
| DDL outpaces a table's copy. | Fixed for [grants](grants-during-copy.md), [truncation](../seeding/truncate-during-copy.md) and [compatible changes](../seeding/compatible-changes-during-copy.md). The rest is open. |
| Capture can fail statements on the primary. | Fixed for [`SET UNLOGGED`](../capture/set-unlogged-statements.md) and [`DROP INDEX CONCURRENTLY`](../definitions/concurrent-identity-index-drop.md). The rest is [argued](../capture/remaining-failures-on-the-primary.md). |
| A run does not judge the 10 s bound during faults. | [Narrowed](../sources/loosened-checks.md). A replica that is cut off from its source has nothing to apply. |
| A table is unreadable while it catches up. | Argued. The alternative [delays every table](../../decisions/apply/stream-cutoff.md) by the same work. |
| Mass DDL and continuous role changes delay all reads. | [Role changes](continuous-role-changes.md) are fixed with a superuser, and [mass DDL](../definitions/mass-ddl.md) partly. |
| Very large values delay commits, or force a copy or seed. | The seed is [fixed](../../decisions/apply/oversized-rows.md) where the relay can read the WAL. The delay is capacity. |
| Lag exceeds 2 s on saturated machines. | Capacity. Reads are refused. |
| pgoutput waits for an open `ALTER TYPE`. | [Tried and failed](../capture/open-capture-issues.md). |
| A store in memory reports 0/0, and a large one restores slowly. | The position is [fixed](../store/durable-position-after-crash.md). The default size limit keeps a restore within the bound. |
| Some tables and objects are omitted. | By design: each read of one [gives the reason](../../../docs/replicated-objects.md). Logical changes carry no `ctid`, and PostgreSQL assigns OIDs itself. |
| Commits after a change of an event trigger are visible. | [Fixed](../capture/commits-after-event-trigger-change.md). |
| Some catalog writes are found late, `xml` loses its declaration, and passwords can be early. | [Writes](../sources/write-before-later-command.md) are fixed for superusers' logins, and [`xml`](../definitions/xml-constants.md) is fixed. Passwords are [argued](../definitions/stated-exceptions-of-access.md). |
| `confirm_min_lsn = off`, login triggers and `SHOW`. | `SHOW` is fixed, and the others are [argued](../definitions/stated-exceptions-of-access.md). |
| A type change inside an old default makes replicas diverge. | [Fixed](../definitions/old-default-with-changed-type.md). |
| Logins on managed services. | [Argued](../definitions/stated-exceptions-of-access.md). |
| A computed `xmin` or a misspelled setting is not refused. | Mostly fixed. The rest was [tried and failed](../gateway/hidden-trace.md). |
