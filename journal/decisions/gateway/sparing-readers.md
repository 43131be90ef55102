# Online commands end no reader, and an unanswered query runs again

**Problem.** Dashboard queries of 1.5 s failed during migrations that a standby's survived. There were three causes:

- A first query was repeated only if it had begun after the change, and for at most 5 s including its own run time.
- The store ran `DETACH PARTITION CONCURRENTLY` as a plain detach, under the parent's exclusive lock.
- On pgoutput a concurrent refresh is a copy, which truncated the view.

`bench jobs` with five commands 2 s apart, 64 partitions, four dashboards and 200 bookings/s, on three shared CPUs. These are single runs of failed and total dashboards:

| Command | pgoutput before | after | wal before | after |
|---|---|---|---|---|
| `ADD COLUMN` | 19 of 45 | 0 of 36 | 19 of 47 | 0 of 39 |
| Concurrent detach | 13 of 45 | 0 of 45 | 14 of 47 | 0 of 42 |
| Concurrent refresh | 14 of 38 | 0 of 41 | 0 of 44 | 0 of 43 |

## The detach

| Option | Outcome |
|---|---|
| Wait for the readers, as a standby does | New readers of the table would wait for the longest old one. |
| Delete the link without a lock | Not built. A parallel worker that starts later prunes by the newest catalog, and would lose rows. |
| **Chosen:** keep the link as a pending detach | PostgreSQL's planner includes such a partition exactly under older snapshots. |

`pg_inherits` then has a row that the primary lacks, and row security does not apply to catalogs. So reading it is refused until the older transactions have ended.

A backend caches one list of partitions for all snapshots that omit a pending one. With two pending detaches, a snapshot between them would leave a wrong list for later ones.
The first version therefore released the earlier link under an exclusive lock, which ended the readers whenever retention removed two partitions. Now each detach rewrites all pending links
with its own transaction ID, and a guard refuses the snapshots in between. That guard exists from the first detach on: a planner can see a commit before its invalidation messages.

## The refresh

The copy deletes the old rows, and the table's guard keeps admitting older generations. Shipping the difference from the primary was not built: an event trigger has no reliable snapshot of the deleted rows.
New readers still wait for the copy, now for 5 s. The copy's vacuum must not truncate, because that waits 5 s for a reader's lock.

**Cached plans.** Both changes make a plan depend on its snapshot, and no invalidation follows when a session moves on. So they begin a *plan epoch*, and a session discards its plans when its epoch changes.

## The grace time

| Option | Outcome |
|---|---|
| The leader waits for the configured time | All tables lag by as much. It stays for up to 200 ms. |
| Defer every change that a running query blocks | Not built. During each such deferral, later queries with computed SQL would fail in unrelated transactions. |
| **Chosen:** defer only for a longer setting or a starved query | Other tables stay fresh, and a 1.5 s query finishes during endless `ALTER TABLE`. |
| **Also chosen:** do not wait for a query that can run again | For `ADD COLUMN` above, the maximum lag fell from 370 to 221 ms on pgoutput and from 324 to 202 ms on wal, and the table's unavailability from 1.4 to 0.5 s and from 1.3 to 0.1 s. The later build also had a faster reconciler. |
| **Also chosen:** do not wait 50 ms for its repetition either | For a series of detaches and drops beside a default partition, the maximum lag in alternating runs was 300, 300 and 264 ms without it, and 188, 378 and 217 ms with it. That is within the noise of a shared machine. |

**Wrong guesses.**

- Maintenance had no access to the snapshots, took "no epoch" for "no reader", and released a link early. An older transaction then lacked that partition's rows. The test now waits for a round of maintenance.
- Each link was released in its own transaction. With 75 detaches beside four readers, one read in about 9,000 failed with "missing relpartbound": PostgreSQL retries that race only once.
- A parent's last partition was retained too. The store's next `ANALYZE` of the parent found no child and cleared `relhassubclass`, which the planner reads from the newest catalog.
  An older transaction then read no rows, without an error, in 2 of 16 runs of the test on overloaded CPUs. That detach now excludes the parent's readers. Skipping the `ANALYZE` would need a lock shared with each task that runs one.
- Each repetition restarted the store's `statement_timeout`, so a series of changes could keep a query running for the maximum snapshot age. The first repetition now reads the setting, and none starts after that time.
- A query became repeatable only with the response to its snapshot's import. The cancel request of an interruption can hit that import, and about one repetition in 60 that met a deferral then failed.

**Not solved.** `ATTACH PARTITION` of a table with rows still fails an older transaction's later query of the parent. PostgreSQL has no link that only newer snapshots see. An empty table needs none.

## Types during a deferral

Every deferral made `pg_type` unusable, so Rails could not connect. It now does so only if a table or type is created, dropped, renamed or gets another owner. Even then a statement
that is nothing but a lookup by name, kind or element runs, unless a deferred type has one of its values. A driver that lists all array or composite types does depend on new partitions, and waits.

Computed SQL still waits. Its trace has the relations and functions that it used, but not a cast to `regclass`, a row type, or a table that would have hidden another one in the search path.

## Resulting rules and constants

A change that needs a table's lock waits 100 to 200 ms for the table's readers, but not for a first query that is 50 ms old and can run again. `slipstream replica --reader-grace-time` changes that.

- Above 200 ms it applies to all readers, and the change is deferred, so other tables stay fresh. New readers of its tables wait, and their timeout grows by as much.
- A change that cannot be deferred waits for at most 200 ms, and ends the wait of the deferred ones. So does a table's copy.
- A first query that changes have ended three times, over at least 3 s, gets 3 s. A longer one finishes when the changes pause.

A replica keeps the partition's link for the transactions that began before the detach. Until they have ended:

- A query that reads `pg_inherits` or `relpartbound`, as those of `\d` and `pg_dump` do, waits for up to 5 s and then gets `40001`.
- A drop of the table, a change of its columns or its parent's, and a new partition that overlaps it or is the default, count as a change of the parent.
- The detach of the parent's last partition counts as such a change too.
- After a second detach, a transaction that began between the two gets `40001` for a later query of the parent.

## The bound of a retained partition

The planner reads a pending partition's bound from the newest `pg_class`, so the row keeps it. A query that named `relpartbound` was refused, but `SELECT *`, a whole row, a view and computed SQL showed it.

| Option | Outcome |
|---|---|
| A guard on `pg_class`, as on `pg_inherits` | Not built. A guard sees no columns, so drivers could not connect beside a long transaction. |
| Trace every query of `pg_class` | Not built. Each would discard its session's plans, also on replicas that never retain a partition. |
| Trace them while `slipstream.retained_partition` has a row | Wrong: the gateway reads that under the newest snapshot, and an older one still has the bound. |
| **Chosen:** trace them while that table's file is not empty | The trace has the selected columns, and `begin_trace` reports whether the query's snapshot has a retained partition. The effect of the word `relpartbound` is gone. |

The file stays until a vacuum truncates it, so after a concurrent detach those queries are slower for a long time. That was not timed.
`TestBoundOfADetachedPartitionIsNeverShown` has seven forms, all of which showed the bound. The first version missed `COPY pg_class`, which has no tree.
