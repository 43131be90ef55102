# Deferring mass DDL

## Problem

The leader applied a commit's DDL itself, at about 10 ms for each table or partition and 40 ms for a rewrite, while all tables waited. The goal was a lag
of the other tables below 250 ms (p99) and 1 s (maximum), with the migrated table unreadable for at most twice the primary's time plus 1 s.

## Options

| Option | Outcome |
|---|---|
| Only make DDL cheaper | A profile has no dominant statement: the store's own `CREATE`, `ATTACH` and indexes are 40% of a new partition's 12 ms. |
| Run the DDL in the existing catch-up, after marking its tables as unavailable | Marking costs about 0.5 ms for each table, and cannot cover a name that does not exist yet. All DDL shares rows of the store's own tables, so later DDL would wait for it anyway. |
| A second engine for the deferred tables | It would bring parallel rows, but needs a second decision record, and a set of tables that grows in the middle of open streams. |
| **One queue and one session, with refusal by name in the gateway** | Chosen. Refusal costs no statement in the store. It needs no durable mark either, because recovery applies the queue before it publishes. `apply/doc.go` has the invariants. |

What the queue needed beyond that:

- **Audits.** One follows each command, and on pgoutput no snapshot is published until it has been applied. The leader compares it with the stored descriptions
  outside the scope, which are current, and resumes snapshots itself.
- **Loads.** A second rewrite cannot get shadow tables, because their definitions are still queued. Waiting for shadow tables was itself a stall of seconds. So a transaction
  of up to 64 MiB is taken out of its stream, and each load is reordered into an action that empties the table, followed by plain inserts.
- **Waiting before the first query.** The first version only interrupted the query and repeated it. That failed for computed SQL, which is never repeated, and for a query
  whose table had a partition in a copy by then.

## Measurements

PostgreSQL 18, the wal source, one replica, 365 partitions with 100 rows each. All processes shared three CPUs of a machine with a load average above 50, so
absolute times are up to twice those of an idle one. The lag is that of a row of another table that is updated every 5 ms; 0.1 s of it is the primary's WAL writer. Three alternating runs, in seconds:

| Migration | Maximum lag, ea81ac0 | Maximum lag, deferred | p99, deferred | Readable after the commit, ea81ac0 | Deferred | Primary's time, deferred |
|---|---|---|---|---|---|---|
| Create the partitions | 3.6, 4.8, 4.5 | 0.40, 0.38, 0.34 | 0.29, 0.30, 0.26 | 3.9, 5.0, 4.8 | 7.3, 7.8, 5.8 | 7.4, 7.8, 6.3 |
| Add two columns and backfill | 4.1, 5.5, 4.2 | 0.41, 0.45, 0.48 | 0.36, 0.39, 0.41 | 6.9, 8.7, 7.0 | 5.3, 6.6, 6.9 | 2.1, 2.1, 2.2 |
| Drop an index and a column | 3.7, 4.2, 3.8 | 0.24, 0.30, 0.48 | 0.17, 0.27, 0.40 | 3.8, 4.3, 3.9 | 5.9, 4.3, 6.2 | 1.5, 1.3, 1.5 |
| Three type changes, in three commits | 28.1, 38.1, 26.6 | 0.53, 0.57, 0.82 | 0.37, 0.45, 0.47 | 28.2, 38.2, 26.7 | 16.5, 14.5, 18.9 | 8.1, 6.3, 7.5 |
| 200 commits on 50 plain tables | 3.4, 3.2, 2.6 | 0.42, 0.61, 0.71 | 0.36, 0.57, 0.66 | 3.4, 3.3, 2.7 | 1.6, 0.5, 2.1 | 3.9, 4.5, 4.2 |

The newer build also has other changes, such as the primary's type OIDs, and it keeps serving on the same CPUs while the DDL runs. Which of those made creating and dropping slower was not measured.
Single runs on 11 shared CPUs:

| Migration | Maximum lag |
|---|---|
| 1,000 partitions; 3,000 tables in 30 commits | 0.39; 0.45 |
| `GRANT` on 3,000 tables, which is not deferred because it touches them all | 1.3 |
| The five migrations above, on pgoutput | 1.9, 1.4, 0.44, 1.1, 1.3 |

**Missed:** p99 is above 250 ms in most runs, and a table with rewrites or dropped indexes is unreadable for longer than the goal allows. pgoutput misses the maximum too.
In one instrumented run on wal, the leader took 70 to 270 ms to find a scope or check an audit, and a backfill's commit reached it 0.8 s late.

## Making DDL cheaper

Each figure is the sum of the times of apply's statements, from one traced run before and one after.

| Change | Workload | Before | After |
|---|---|---|---|
| The guard of a new table without a parent invalidates no plans | 200 commits: `CREATE TABLE`, `ADD COLUMN`, `CREATE INDEX`, `COMMENT` | 4.6 s | 2.5 s |
| The rewrites of consecutive partitions are reconciled together, without the beginnings of their loads | Three type changes on 150 partitions | 14.1 s, 24,335 statements | 6.4 s, 16,885 |

The first explains why [that series](../capture/probe-before-commit.md) reached replicas about 1 s later than with bbbd2b3. Each `CREATE TABLE` had always made the store discard all cached plans.
Displaying constraints then added large statements, which were planned again each time: 1.6 s of 7.1 s, against 5.6 s in all for bbbd2b3.

## Wrong guesses

- That the later arrival came from the audits. Large single commands showed no such difference on either source.
- That a load's rows have the table's layout unless it has stored generated columns. They include virtual ones too. PostgreSQL's regression scripts found it, as a seed.
- That a series could be recognized by the leader's time alone. The audits after one slow command then began a useless deferral, so several commits must also be waiting.
- That any stream of up to 64 MiB could go to the queue. That lost the omission of [superseded rows](../../bugs/definitions/superseded-work.md): 40 iterations of `CREATE TABLE AS` and `DROP TABLE`
  took 160 reconciliations. Such a loop now stays a stream, unless a deferral has already begun.

## Not built

- Releasing a table before the whole queue is empty. During a long series, its first table stays unreadable to the end.
- Deferring a new label, a schema's privileges or a role. Each needs all its users in the scope.
- Parallel sessions for the queue, and set-based reads in the reconciler.
- Bounding huge values further. Four of 200 MB delayed the other table by 1.0 and 2.0 s in two runs. A worker's statement is not interrupted, so a cutoff cannot shorten that.

## Resulting rules and constants

A replica needs about 10 ms for each table or partition that a command creates or rewrites, and 2 ms to add or rename a column of a partition. If a transaction or a series of them would take more than `--max-schema-work` (0.25 s),
it *defers* them: another connection applies them and the later rows of their tables, while all other tables stay fresh. It logs `deferring schema changes`.

| Until that connection has caught up | A transaction's first query, or preparing a statement | A later query, if the transaction began meanwhile |
|---|---|---|
| The statement can use a changed relation under an old or a new name, another table of its partition tree, or a view, function or policy that reads one | Waits for `wait_timeout`, but at least 5 s, and then gets `40001` | `40001` |
| It reads a catalog of relations or functions, has a function such as `to_regclass`, or runs computed SQL | The same | The same |
| It reads `pg_type`, and a table or type is created, dropped or renamed. The plain lookups of other types with which Rails, SQLAlchemy and psycopg2 connect are exempt. | The same | The same |
| Any other statement | Runs | Runs |

Changes of tables, views, sequences, indexes, policies, most functions and their privileges can be deferred, as can dropped schemas and new schemas, enums and domains, and a value that is added to such an enum. In these cases all tables still wait:

- The transaction, or one that commits during the deferral, changes any other object, such as a role, an existing type, a function that an index, cast or operator uses, or a table whose row type a column has. The log says `all tables wait for a schema change`.
