# Tables without a usable key get REPLICA IDENTITY FULL

## Problem

Event logs, join tables, `pgbench_history` and each new partition of such a table were refused. They were 625 of the 650 relations that
PostgreSQL's regression suite left refused. No statement that succeeded before may fail on the primary, and no writer may wait more than 100 ms.

## Finding the changed row

| Option | Verdict |
|---|---|
| `REPLICA IDENTITY FULL` | Chosen. Both sources and apply already carried it. It alters the user's table, and logs whole old rows. |
| `USING INDEX` where a unique index exists | Less WAL, but it blocks `DROP NOT NULL`, and updates fail once the index is dropped. |
| The primary's `ctid` | Rejected by reading, see below. |
| Publish only inserts, and copy the table after any other change | pgoutput does not report that change, and a join table would be copied all day. |

**`ctid`.** Every heap record has the old and the new address, so the WAL decoder needs no identity: nothing is altered, no extra WAL is written, duplicates
cost nothing, and a virtual generated column is no obstacle. Against that:

- pgoutput sends no address, and no update at all without an identity. Replicas could not fail over between the sources, and managed services would get nothing.
- The store needs the address in a hidden column, which `SELECT *`, row types and `pg_dump` would show, or in a side table that doubles each write. Both need an index.
- Seeds, copies, peers and `verify` would all have to carry it, and the log's format would change.
- `VACUUM FULL`, `CLUSTER` and `pg_repack` move every row without a row change, so each would cost a copy.

## When to alter

| Option | Verdict |
|---|---|
| In the set-up transaction | It would hold the first table's lock until the last is done. |
| At each `CREATE TABLE` | A load that ends with `ADD PRIMARY KEY` would be indexed twice on replicas, and catch up instead of being ready at its commit. |
| At the commit, if the table is still keyless | Chosen. A transaction that ends with a key takes exactly the earlier path. The price is a copy on pgoutput if it also wrote rows. |
| At once, for a partition or a published table | Chosen. Otherwise the parent, or a table in use, would be refused and copied. |

Only the event trigger alters, and it does so before it describes the user's command, so replicas see one command with a `REPLICA IDENTITY` clause. Its nested
commands must then not be described, and a setting for that could be forged, so the setting holds the address of a row. A commit and a relay
start the trigger with `ALTER TABLE ... SET WITHOUT OIDS`, which takes the lock, does nothing and needs only ownership.

**The lock.** A waiting request blocks all later users, and fails a worker of `pg_dump --jobs`. So a relay first checks in `pg_locks` that the present holders end within 60 ms.
A call took 140 ms on a new connection and 31 to 58 ms later, on a busy machine. The first includes compiling the capture functions under the lock, so a connection now
rehearses on a table that it rolls back. With that and generic plans, calls took 14 to 17 ms after a first of 46 ms.
While a relay altered 201 tables in 4.4 s, the slowest of 300 transactions a second on three of them took 34 ms. In the following seconds, with nothing to alter, it took up to 58 ms.

## Telling Slipstream's FULL from the owner's

| Option | Verdict |
|---|---|
| A table in schema `slipstream` | A relay of the last release takes a new table for an alteration. Serializable migrations would conflict on it, and dropped tables leave rows. |
| A trigger, rule, constraint or statistics object | It survives a dump, but shows in `\d` and in schema diffs, and `LIKE` or inheritance copy some. |
| A comment on the column `ctid` | Chosen. It is transactional, needs only ownership, goes with its table, outlives the schema for `teardown`, and no tool shows it. A dump omits it, so a restored table keeps `FULL` for good. |

An owner's `REPLICA IDENTITY FULL` on a table that has it already writes no catalog row, and SQL cannot read a command's clauses. So this one case reads the statement's text.
A false match only leaves `FULL` in place.

The opt-out is a comment on a function, for the same reason that there is no table. Without that comment nothing is altered, so no table gets `FULL` between set-up and a relay's first call.

## Generated columns

Before version 18, `FULL` beside a generated column works, and pgoutput omits the column. From 18 on, updates fail unless the publication sends it.

| Option | Verdict |
|---|---|
| A publication of inserts only, whose flags the WAL decoder ignores | A pgoutput relay would silently lose updates. |
| `publish_generated_columns` on all publications | Every keyed table with such a column would change its layout, and replicas of the last release would reject those rows. |
| A new publication with that option | Relays of the last release would not read it, and lose its rows. |
| The last staging publication with that option | Chosen. |
| The relay drops the extra columns | pgoutput does not say which they are, and the catalog of today is not that of the log's position. |
| The replica drops them | Chosen. It knows the columns at each position, and recognizes the wider layout by its hash. |

No publication can send a virtual column, so [only the decoder delivers](../sources/wal-only-tables.md) such a table without a key.

## Result

After PostgreSQL 18.6's regression suite on the wal source, 606 tables matched the primary and 32 were refused: 22 have a virtual generated column and no key,
4 are unlogged, 3 hold `regclass` and 3 hold a base type of no extension. Every table of `pgbench -i` and of Pagila was equal, after an upgrade from the last release
without a seed. Pagila's one pgvector table was left out of that run.

One transaction that creates 200 keyless tables took 5.5 s on the primary, and 1.7 s with keys. 200 partitions took 1.9 s and 1.8 s. That was before the check of identities had a generic plan.

## Resulting rules and constants

| Event | Effect |
|---|---|
| A relay's first start, or an upgrade | The relay alters one table at a time. Replicas that are running copy it. |
| A new partition; a table loses its key | It gets `FULL` in the same command, and stays replicated. A large table catches up while a replica indexes it. |
| Any other new table | It gets `FULL` at the commit, unless it has a key by then. Rows of the same transaction are a load: pgoutput copies them, and wal does if one was updated or deleted. |
| A table gets a key, or can no longer be replicated | It returns to the default identity. |
| You set `FULL`, `NOTHING` or `USING INDEX` | Slipstream leaves that alone from then on. `DEFAULT` hands the choice back. |
| `slipstream teardown` | Each table returns to the default identity. |

A comment on the system column `ctid` marks the tables that Slipstream has altered. `pg_dump` writes the identity but not that comment,
so after a restore or `pg_upgrade`, `FULL` counts as your choice, and stays when a key arrives. A publication with a column list then rejects the table's updates. Run `teardown` first to avoid that.

A relay needs the table's `ACCESS EXCLUSIVE` lock. It asks for it only if the transactions that hold a lock on the table all end within 60 ms,
waits for at most 30 ms, and holds it for about 20 ms. Otherwise it tries again a second later, and replicas refuse the table meanwhile.
For a table that is never free of longer transactions, set the identity yourself.

- On PostgreSQL 18, adding a table's first stored generated column under `FULL` unpublishes it for a moment. If Slipstream's role is no superuser, that fails beside another
  open transaction that has done the same. The table's updates then fail until a relay has moved it, and replicas seed. Run such migrations one at a time.
